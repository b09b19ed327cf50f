// What a plan keeps and reports where a lost journal entry or object may have changed a file or a directory.
#include "finding_fixture.h"
#include "rules/resolve.h"

namespace nsrebuild::testing {
namespace {

using plan::LossKind;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr uint64_t kObjectSize = 4 << 20;

class LostUpdateTest : public FindingTest {
 protected:
  void lose_journal() { fs.write_log(cephfs::get_journal_inode(0), {"not an event"}); }
  void remove_object(const store::ObjectId& object) { fs.write_object({.object = object, .remove = true}); }
  void edit_inode(InodeNumber parent, const std::string& name,
                  const std::function<void(cephfs::Inode&)>& edit) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) { edit(dentry.store.inode); });
  }
  uint64_t count_losses(LossKind kind) { return outcome.summary.losses[kind].total.count; }

  // Gives /a/file a second object, and leaves its first one as `cephfs-data-scan scan_extents` recreates it.
  void recreate_first_object() {
    fs.write_object({.object = get_data_object(file, 1), .replace_data = "tail"});
    fs.recover();
    remove_object(get_data_object(file));
    fs.write_object({.object = get_data_object(file), .replace_data = ""});
  }

  // Leaves /a/b as its purge does, with its dentry still stored.
  void purge_directory_b() {
    remove_object(get_dirfrag(directory_b));
    remove_object(get_data_object(nested));
  }
};

TEST_F(LostUpdateTest, RecreatedFirstObjectIsLostData) {
  recreate_first_object();
  for (int run = 0; run < 2; ++run) {
    outcome = fs.recover();
    ASSERT_THAT(outcome.list_codes(file), Contains("data-missing"));
    EXPECT_EQ(outcome.get_record(file, Finding::kDataMissing).lost_bytes, kObjectSize);
  }
}

TEST_F(LostUpdateTest, RecreatedFirstObjectIsUncertainAfterALostJournal) {
  recreate_first_object();
  lose_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("data-uncertain"));
  EXPECT_EQ(count_losses(LossKind::kUncertainData), 1);
}

TEST_F(LostUpdateTest, FirstObjectThatATruncationEmptiedIsAHole) {
  recreate_first_object();
  fs.get_store().set_truncate_sequence(get_data_object(file), 2);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"backtrace-missing"});
}

TEST_F(LostUpdateTest, EmptyFileWithoutItsObjectMayHaveBeenReplacedInALostJournal) {
  for (const bool is_journal_lost : {false, true}) {
    const InodeNumber inode = fs.add_file(directory_c, is_journal_lost ? "replaced" : "kept", "");
    fs.recover();
    remove_object(get_data_object(inode));
    if (is_journal_lost) lose_journal();
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(inode).contains("possibly-deleted"), is_journal_lost);
  }
}

TEST_F(LostUpdateTest, FileWithoutDataIsUncertainOnlyAfterALostJournalWithSnapshots) {
  fs.write_object({.object = get_data_object(file), .replace_data = ""});
  lose_journal();
  EXPECT_THAT(fs.recover().list_codes(file), IsEmpty());
  const cephfs::SnapInfo snapshot{.id = 2, .inode = directory_a, .name = "backup"};
  fs.edit_dentry(kRoot, "a", [&](cephfs::Dentry& dentry) {
    dentry.store.snap_blob = cephfs::encode_snap_realm({.sequence = 2, .snapshots = {{2, snapshot}}});
  });
  fs.write_object({.object = {kMetadataPool, "", cephfs::kSnapTableObjectName},
                   .replace_data = cephfs::encode_snap_table(
                       {.last_snap = 2, .snapshots = {{2, snapshot}}, .last_created = 2})});
  EXPECT_THAT(fs.recover().list_codes(file), IsEmpty());
  lose_journal();
  outcome = fs.recover();
  EXPECT_THAT(outcome.list_codes(file), Contains("data-uncertain"));
  EXPECT_THAT(outcome.list_codes(nested), IsEmpty());
}

TEST_F(LostUpdateTest, EmptyFileWithLostAttributesIsUncertainIfAnotherFileHasInlineData) {
  for (const bool has_inline_file : {false, true}) {
    const InodeNumber inode = fs.add_file(directory_c, "lost", "");
    if (has_inline_file) {
      edit_inode(directory_a, "file", [](cephfs::Inode& edited) {
        edited.inline_version = 2;
        edited.inline_data = "content";
      });
    }
    fs.recover();
    fs.remove_dentry(directory_c, "lost");
    outcome = fs.recover();
    EXPECT_EQ(outcome.list_codes(inode).contains("data-uncertain"), has_inline_file);
    fs.remove_dentry(directory_c, "lost");
    remove_object(get_data_object(inode));
  }
}

TEST_F(LostUpdateTest, DirectoryThatALostJournalMayHaveDeletedHasNoMissingEntries) {
  purge_directory_b();
  lose_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("entries-missing")));
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("entries-uncertain"));
  EXPECT_EQ(count_losses(LossKind::kMissing), 0);
  EXPECT_EQ(count_losses(LossKind::kUncertainEntries), 1);
}

TEST_F(LostUpdateTest, DirectoryBelowADeletedOneHasNoMissingEntries) {
  purge_directory_b();
  cephfs::FullBit bit = make_full_bit(kRoot, "a", cephfs::format_stray_dentry_name(directory_a), 500);
  bit.store.inode.nlink = 0;
  cephfs::MetaBlob metablob;
  metablob.add_lump({kStray}).full_bits.push_back(bit);
  fs.write_journal(metablob);
  recover_and_verify();
  ASSERT_EQ(find_inode(format_lost_path("deleted", directory_a, "a") + "/b"), directory_b);
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("entries-missing")));
  EXPECT_EQ(count_losses(LossKind::kMissing) + count_losses(LossKind::kUncertainEntries), 0);
}

TEST_F(LostUpdateTest, EntriesAreMissingOnlyIfRenamesCannotExplainThem) {
  for (const int link_count : {0, 1}) {
    const InodeNumber source = fs.add_directory(directory_a, fmt::format("source{}", link_count));
    const InodeNumber renamed = fs.add_file(source, "renamed");
    fs.add_file(source, "kept");
    if (link_count > 0) fs.add_link(source, "link", file);
    fs.recover();
    fs.write_backtrace(kDataPool, renamed,
                       {{directory_c, fmt::format("renamed{}", link_count), 5000}, {kRoot, "c", 1}});
    remove_object(get_dirfrag(source));
    lose_journal();
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(source).contains("entries-missing"), link_count > 0);
    EXPECT_EQ(outcome.list_codes(source).contains("entries-uncertain"), link_count == 0);
  }
}

TEST_F(LostUpdateTest, JournaledFnodeRevealsTheEntriesOfALostPartOfTheJournal) {
  cephfs::MetaBlob metablob;
  cephfs::Fnode& fnode = metablob.add_lump({directory_b}).fnode =
      cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_b)).omap_header);
  fnode.version += 10;
  fnode.fragstat.file_count += 3;
  fnode.fragstat.mtime = {4000, 0};
  fs.write_journal(metablob);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("entries-missing"));
  EXPECT_EQ(count_losses(LossKind::kMissing), 3);
}

// A file of two objects, with client_ranges and the mtime 1000.
class OpenFileTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kWriterId = 4100;

  OpenFileTest() {
    inode.size = kObjectSize + 1;
    inode.client_ranges[kWriterId] = {0, 2 * kObjectSize};
  }

  // Returns the repaired mtime in seconds, and whether it is reported as uncertain.
  std::pair<uint64_t, bool> resolve_mtime(uint64_t first_seconds, uint64_t first_writer_id,
                                          uint64_t second_seconds) const {
    evidence::InodeEvidence evidence{inode.number};
    evidence.add_record(evidence::StoredPrimary{
        {cephfs::kRootInode, {}, "file"}, evidence::summarize_inode(cephfs::make_primary_dentry({inode}))});
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool,
        .stat = evidence::ObjectStat{1, first_seconds * std::nano::den, 0, first_writer_id}});
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool, .index = 1, .stat = evidence::ObjectStat{1, second_seconds * std::nano::den}});
    const rules::Resolution resolution = rules::resolve_inode(evidence, settings);
    return {std::max(inode.mtime, evidence::make_time(resolution.file.mtime_ns)).seconds,
            absl::c_any_of(resolution.findings, [](const rules::FindingNote& note) {
              return note.finding == Finding::kMtimeUncertain;
            })};
  }

  using Result = std::pair<uint64_t, bool>;
  cephfs::Inode inode = cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                           cephfs::make_default_layout(kDataPool));
  evidence::Settings settings{.data_pools = {kDataPool}, .incomplete_journal_ranks = {0}};
};

TEST_F(OpenFileTest, OnlyAWriteOfDataRaisesTheMtimeAfterALostJournal) {
  EXPECT_EQ(resolve_mtime(1152, 0, 1000), Result(1000, true));
  EXPECT_EQ(resolve_mtime(1152, kWriterId + 1, 1000), Result(1000, true));
  EXPECT_EQ(resolve_mtime(1152, kWriterId, 1000), Result(1152, false));
  EXPECT_EQ(resolve_mtime(1152, 0, 1100), Result(1100, true));
  EXPECT_EQ(resolve_mtime(1152, 0, 1200), Result(1200, false));
}

TEST_F(OpenFileTest, ExplicitMtimeOutlastsEarlierWritesAfterALostJournal) {
  inode.mtime = {500, 0};
  inode.time_warp_seq = 1;
  EXPECT_EQ(resolve_mtime(999, kWriterId, 999), Result(500, true));
  EXPECT_EQ(resolve_mtime(999, kWriterId, 1001), Result(1001, false));
}

// The client set the times, and its write at 1100 is recorded. A rename at 1200 recorded no later write.
TEST_F(OpenFileTest, ObjectBetweenTheMtimeAndTheCtimeIsReportedIfTheTimesWereEverSet) {
  inode.mtime = {1100, 0};
  inode.ctime = {1200, 0};
  inode.time_warp_seq = 1;
  EXPECT_EQ(resolve_mtime(1150, 0, 1100), Result(1100, true));
  EXPECT_EQ(resolve_mtime(1100, kWriterId, 1150), Result(1100, true));
  EXPECT_EQ(resolve_mtime(1100, kWriterId, 1100), Result(1100, false));
}

TEST_F(OpenFileTest, EveryObjectRaisesTheMtimeIfTheJournalsAreComplete) {
  settings.incomplete_journal_ranks.clear();
  EXPECT_EQ(resolve_mtime(1152, 0, 1000), Result(1152, false));
}

}  // namespace
}  // namespace nsrebuild::testing
