// Files whose head dentry and backtrace are correct, and which have snapshot dentries too.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

// /a/file was renamed to /a/b/moved after snapshot 2 of /a. Then a dentry of /a/b and the journal
// were lost.
class SnapshotReferenceTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    original = fs.read_dentry(directory_a, "file");
    cephfs::Dentry moved = original;
    moved.first = 3;
    moved.store.oldest_snap = 2;
    moved.store.snap_blob = cephfs::encode_snap_realm({.sequence = 2});
    fs.remove_dentry(directory_a, "file");
    fs.write_dentry(directory_b, "moved", moved);
    fs.write_backtrace(kDataPool, file, {{directory_b, "moved", kInitialVersion}});
    FindingTest::SetUp();

    fs.write_object({.object = get_dirfrag(directory_b), .set_omap = {{"other_head", "corrupt"}}});
    fs.write_journal({});
  }

  std::vector<std::string> list_snapshot_keys_of_file() {
    std::vector<std::string> keys;
    for (const InodeNumber directory : {directory_a, directory_b}) {
      for (const auto& [key, value] : fs.read_object(get_dirfrag(directory)).omap) {
        if (key.ends_with("_2") && cephfs::decode_dentry(value).get_inode_number() == file)
          keys.push_back(key);
      }
    }
    return keys;
  }

  cephfs::Dentry original;
};

// The MDS cannot load two primary dentries with the same inode and `last`.
TEST_F(SnapshotReferenceTest, FindingAboutTheDataAddsNoSecondSnapshotDentry) {
  fs.write_object({.object = get_data_object(file), .replace_data = ""});
  fs.write_object(
      {.object = get_dirfrag(directory_a), .set_omap = {{"file_2", cephfs::encode_dentry(original)}}});
  EXPECT_THAT(fs.recover().list_codes(file), Contains("data-uncertain"));
  EXPECT_THAT(list_snapshot_keys_of_file(), ElementsAre("file_2"));
}

TEST_F(SnapshotReferenceTest, FileWithoutASurvivingSnapshotDentryGetsOne) {
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("snapshot-entry-inferred"));
  EXPECT_THAT(list_snapshot_keys_of_file(), ElementsAre("moved_2"));
}

// A journal that has lost entries has a dentry /a/former of /c/moved, which predates snapshot 2 of /a.
class OutdatedJournalDentryTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    fs.edit_dentry(directory_c, "moved", [](cephfs::Dentry& dentry) { dentry.first = 3; });
    FindingTest::SetUp();
  }

  // `later_name` in `later_parent` is the inode's dentry after the snapshot.
  bool recover_and_find_copy(uint64_t former_version, InodeNumber later_parent,
                             const std::string& later_name) {
    cephfs::MetaBlob metablob;
    cephfs::FullBit former = make_full_bit(directory_c, "moved", "former", former_version);
    former.first = 2;
    metablob.add_lump({directory_a}).full_bits = {former};
    cephfs::FullBit later = make_full_bit(directory_c, "moved", later_name, 600);
    later.first = 3;
    metablob.add_lump({later_parent}).full_bits.push_back(later);
    fs.write_journal(metablob);
    recover_and_verify();
    return absl::c_any_of(fs.read_object(get_dirfrag(directory_a)).omap,
                          [](const auto& entry) { return entry.first == "former_2"; });
  }

  const InodeNumber moved = fs.add_file(directory_c, "moved");
};

TEST_F(OutdatedJournalDentryTest, RenamedFileStaysInTheSnapshot) {
  EXPECT_TRUE(recover_and_find_copy(500, directory_c, "moved"));
  EXPECT_THAT(outcome.list_codes(moved), Contains("snapshot-entry-inferred"));
}

TEST_F(OutdatedJournalDentryTest, FileWithARaisedFirstStaysInTheSnapshot) {
  EXPECT_TRUE(recover_and_find_copy(500, directory_a, "former"));
}

TEST_F(OutdatedJournalDentryTest, DentryThatPrecedesTheStoredDirfragGetsNoCopy) {
  EXPECT_FALSE(recover_and_find_copy(kInitialVersion - 2, directory_c, "moved"));
}

}  // namespace
}  // namespace nsrebuild::testing
