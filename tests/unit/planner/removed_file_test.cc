// A file's removal is in no journal, and an older journal entry still links it.
#include "finding_fixture.h"
#include "rules/location/inherited_dentries.h"
#include "rules/resolve.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

class RemovedFileTest : public FindingTest {
 protected:
  // Moves the dentry of /a/file to a complete journal, with a version `version_offset` above the stored
  // fnode's.
  void journal_file(int64_t version_offset, std::vector<cephfs::NullBit> null_bits = {}) {
    cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_a)).omap_header);
    fnode.version = kFnodeVersion;
    --fnode.fragstat.file_count;
    cephfs::MetaBlob metablob;
    cephfs::Dirlump& lump = metablob.add_lump({directory_a});
    lump.full_bits = {make_full_bit(directory_a, "file", "file", kFnodeVersion + version_offset)};
    lump.null_bits = std::move(null_bits);
    fs.write_log(cephfs::get_journal_inode(0),
                 {cephfs::encode_journal_event({cephfs::UpdateEvent{.metablob = metablob}})});
    fs.remove_dentry(directory_a, "file");
    fs.write_object({.object = get_dirfrag(directory_a), .omap_header = cephfs::encode_fnode(fnode)});
  }

  void set_fnode_version(InodeNumber directory) {
    cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory)).omap_header);
    fnode.version = kFnodeVersion;
    fs.write_object({.object = get_dirfrag(directory), .omap_header = cephfs::encode_fnode(fnode)});
  }

  // Removes /c/tree/leaf as an MDS does that leaves the file's object behind. A journal has both dentries.
  std::pair<InodeNumber, InodeNumber> leak_below_directory(bool is_directory_dirty) {
    const InodeNumber directory = fs.add_directory(directory_c, "tree");
    const InodeNumber leaf = fs.add_file(directory, "leaf");
    cephfs::MetaBlob metablob;
    cephfs::FullBit bit = make_full_bit(directory_c, "tree", "tree", kInitialVersion);
    if (!is_directory_dirty) bit.state = 0;
    metablob.add_lump({directory_c}).full_bits = {bit};
    metablob.add_lump({directory}).full_bits = {make_full_bit(directory, "leaf", "leaf", kInitialVersion)};
    write_complete_journal(metablob);
    fs.remove_dentry(directory_c, "tree");
    fs.write_object({.object = get_dirfrag(directory), .remove = true});
    set_fnode_version(directory_c);
    return {directory, leaf};
  }

  static constexpr uint64_t kFnodeVersion = 1000;
};

TEST_F(RemovedFileTest, JournaledNameThatANewerDirfragLacksIsLeaked) {
  journal_file(-2);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(find_inode(format_lost_path("leaked", file, "file")), file);
}

TEST_F(RemovedFileTest, BacktraceThatIsNewerThanTheJournalRestoresNoName) {
  journal_file(-4);
  fs.write_backtrace(kDataPool, file, {{directory_a, "file", kFnodeVersion - 2}, {kRoot, "a", 1}});
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("leaked", file, "file")), file);
}

TEST_F(RemovedFileTest, FileThatWasRenamedAfterItsJournalEntryIsLeaked) {
  journal_file(-4);
  fs.write_backtrace(kDataPool, file, {{directory_a, "renamed", kFnodeVersion - 2}, {kRoot, "a", 1}});
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("leaked", file, "renamed")), file);
}

TEST_F(RemovedFileTest, StaleDentryAtAnEarlierNameRestoresNoName) {
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_c}).full_bits = {make_full_bit(directory_a, "file", "renamed", 500)};
  write_complete_journal(metablob);
  set_fnode_version(directory_c);
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("leaked", file, "renamed")), file);
}

TEST_F(RemovedFileTest, LeakedFileRestoresNoJournaledDirectory) {
  const auto [directory, leaf] = leak_below_directory(true);
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("leaked", directory, "tree") + "/leaf"), leaf);
}

TEST_F(RemovedFileTest, LeakedFileRestoresNoDirectoryFromCleanContext) {
  const auto [directory, leaf] = leak_below_directory(false);
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("leaked", directory, "tree") + "/leaf"), leaf);
}

TEST_F(RemovedFileTest, JournaledNameIsKeptIfAnotherDirfragIsLost) {
  journal_file(-2);
  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_THAT(outcome.list_codes(file), Contains("possibly-deleted"));
}

TEST_F(RemovedFileTest, JournaledNameIsKeptIfItsDirfragLacksACountedKey) {
  journal_file(-2);
  cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_a)).omap_header);
  ++fnode.fragstat.file_count;
  fs.write_object({.object = get_dirfrag(directory_a), .omap_header = cephfs::encode_fnode(fnode)});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("possibly-deleted")));
}

// Other changes of the earlier job, or an MDS, may have raised the version of the move's target.
TEST_F(RemovedFileTest, UnfinishedMoveIsNotDatedByTheDirfragOfItsTarget) {
  evidence::InodeEvidence evidence{.inode = file};
  evidence.add_record(evidence::InheritedDentry{
      .parent = directory_c,
      .name = "moved",
      .version = kInitialVersion + 1,
      .proves_existence = true,
      .encoded_dentry = cephfs::encode_dentry(fs.read_dentry(directory_a, "file"))});
  rules::adopt_inherited_dentries(evidence);
  const rules::Resolution resolution = rules::resolve_inode(evidence, {kMetadataPool, {kDataPool}, {0}});
  EXPECT_EQ(resolution.location.value().name, "moved");
  EXPECT_EQ(resolution.absence_proof, rules::AbsenceProof::kNothing);
}

TEST_F(RemovedFileTest, StrayOfAStoppedRankIsNotDatedByTheDirfragOfRankZero) {
  const std::string name = cephfs::format_stray_dentry_name(directory_b);
  const InodeNumber stopped_stray = cephfs::get_stray_inode(1, 3);
  cephfs::Dentry dentry = fs.read_dentry(directory_a, "b");
  dentry.store.inode.nlink = 0;
  dentry.store.snap_blob = cephfs::encode_snap_realm({.past_parent_snapshots = {2}});
  fs.remove_dentry(directory_a, "b");
  fs.write_dentry(stopped_stray, name, dentry);
  fs.write_backtrace(kMetadataPool, directory_b, {{stopped_stray, name, kInitialVersion}});
  fs.write_log(cephfs::get_journal_inode(1), {cephfs::encode_journal_event({cephfs::UpdateEvent{}})});
  set_fnode_version(kStray);
  outcome = fs.recover();
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("possibly-deleted")));
  EXPECT_EQ(fs.read_dentry(kStray, name).get_inode_number(), directory_b);
}

TEST_F(RemovedFileTest, JournaledNameThatIsNewerThanTheDirfragIsRestored) {
  journal_file(2);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("possibly-deleted")));
}

// An import journals the null dentries that its dirfrag has cached, also those that are clean.
TEST_F(RemovedFileTest, NewerCleanNullDentryCancelsTheName) {
  journal_file(2, {{.name = "file", .version = kFnodeVersion + 4, .dirty = false}});
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", file, "file")), file);
}

TEST_F(RemovedFileTest, OlderCleanNullDentryCancelsNothing) {
  journal_file(2, {{.name = "file", .version = kFnodeVersion, .dirty = false}});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
}

}  // namespace
}  // namespace nsrebuild::testing
