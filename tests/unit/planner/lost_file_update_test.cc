// What a plan keeps and reports where a lost journal entry or object may have changed a file.
#include "finding_fixture.h"
#include "rules/files/absent_objects.h"
#include "rules/resolve.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;

constexpr uint64_t kObjectSize = 4 << 20;

class LostFileUpdateTest : public FindingTest {
 protected:
  void lose_journal() { fs.write_log(cephfs::get_journal_inode(0), {"not an event"}); }
  void remove_object(const store::ObjectId& object) { fs.write_object({.object = object, .remove = true}); }
  void edit_inode(InodeNumber parent, const std::string& name,
                  const std::function<void(cephfs::Inode&)>& edit) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) { edit(dentry.store.inode); });
  }

  // Returns a file of size 0 whose backtrace is not written yet.
  InodeNumber add_empty_file() {
    const InodeNumber inode = fs.add_file(directory_c, "empty", "");
    fs.recover();
    fs.write_object({.object = get_data_object(inode), .remove = true});
    return inode;
  }

  // Gives /a/file a second object, and leaves its first one as `cephfs-data-scan scan_extents` recreates it.
  void recreate_first_object() {
    fs.write_object({.object = get_data_object(file, 1), .replace_data = "tail"});
    fs.recover();
    remove_object(get_data_object(file));
    fs.write_object({.object = get_data_object(file), .replace_data = ""});
  }
};

TEST_F(LostFileUpdateTest, RecreatedFirstObjectIsLostData) {
  recreate_first_object();
  for (int run = 0; run < 2; ++run) {
    outcome = fs.recover();
    ASSERT_THAT(outcome.list_codes(file), Contains("data-missing"));
    EXPECT_EQ(outcome.get_record(file, Finding::kDataMissing).lost_bytes, kObjectSize);
  }
}

TEST_F(LostFileUpdateTest, RecreatedFirstObjectIsUncertainAfterALostJournal) {
  recreate_first_object();
  lose_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("data-uncertain"));
}

TEST_F(LostFileUpdateTest, FirstObjectThatATruncationEmptiedIsAHole) {
  recreate_first_object();
  edit_inode(directory_a, "file", [](cephfs::Inode& inode) {
    inode.truncate_seq = 2;
    inode.truncate_size = inode.size;
  });
  fs.get_store().set_truncate_sequence(get_data_object(file), 2);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"backtrace-missing"});
}

TEST_F(LostFileUpdateTest, EmptyFileWithoutItsObjectMayHaveBeenReplacedInALostJournal) {
  for (const bool is_journal_lost : {false, true}) {
    const InodeNumber inode = fs.add_file(directory_c, is_journal_lost ? "replaced" : "kept", "");
    fs.recover();
    remove_object(get_data_object(inode));
    if (is_journal_lost) lose_journal();
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(inode).contains("possibly-deleted"), is_journal_lost);
  }
}

TEST_F(LostFileUpdateTest, FileWithoutDataIsUncertainOnlyAfterALostJournalWithSnapshots) {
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

TEST_F(LostFileUpdateTest, EmptyFileWithLostAttributesIsUncertainIfAnotherFileHasInlineData) {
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

TEST_F(LostFileUpdateTest, StripingIsReportedAsInferredIfTheDataIsInAnotherPool) {
  const InodeNumber inode = add_empty_file();
  fs.write_object({.object = get_data_object(inode, 0, kSecondDataPool), .replace_data = "data"});
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(inode), Contains("object-size-inferred"));
}

TEST_F(LostFileUpdateTest, StripingIsReportedAsInferredIfAnEmptyFileBecomesSparse) {
  for (const bool is_sparse : {false, true}) {
    const InodeNumber inode = fs.add_file(directory_c, is_sparse ? "sparse" : "dense", "");
    fs.recover();
    for (uint64_t index = 0; index < (is_sparse ? 3 : 1); ++index)
      fs.write_object({.object = get_data_object(inode, index), .replace_data = std::string(65536, 'x')});
    fs.write_journal({});
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(inode).contains("object-size-inferred"), is_sparse);
  }
}

// The first two full objects of a striped file look the same.
TEST_F(LostFileUpdateTest, StripingIsReportedAsInferredIfSeveralObjectsHaveNoLayout) {
  for (const uint64_t object_count : {1, 2}) {
    const InodeNumber inode = fs.allocate_inode();
    for (uint64_t index = 0; index < object_count; ++index)
      fs.write_object(
          {.object = get_data_object(inode, index), .replace_data = std::string(kObjectSize, 'x')});
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(inode).contains("object-size-inferred"), object_count > 1);
  }
}

// Files in the second data pool have neither an object 0 nor a copy of their backtrace, and a journal is
// lost.
class AbsentBacktraceCopyTest : public LostFileUpdateTest {
 protected:
  static constexpr int kFileCount = 100;  // Several for each PG.

  // Returns the number of files whose detail suspects a damaged PG.
  int count_suspected_losses(bool has_intact_first_pool) {
    std::vector<InodeNumber> inodes;
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      if (has_intact_first_pool) fs.add_file(directory_b, name);
      inodes.push_back(fs.add_file(directory_c, name));
      edit_inode(directory_c, name, [](cephfs::Inode& inode) { inode.layout.pool = kSecondDataPool; });
      remove_object(get_data_object(inodes.back()));
    }
    lose_journal();
    outcome = fs.recover();
    int count = 0;
    for (const InodeNumber inode : inodes) {
      EXPECT_FALSE(outcome.list_codes(inode).contains("data-missing"));
      count += outcome.get_record(inode, Finding::kDataUncertain).detail.find("PG") != std::string::npos;
    }
    return count;
  }
};

TEST_F(AbsentBacktraceCopyTest, IntactPgOfTheFirstPoolShowsThatObjectZeroMayBeAHole) {
  EXPECT_EQ(count_suspected_losses(true), 0);
}

TEST_F(AbsentBacktraceCopyTest, EmptyPgOfTheFirstPoolMayHaveLostTheCopy) {
  EXPECT_GT(count_suspected_losses(false), 0);
}

TEST(AbsentFirstObjectTest, LossThatMayBeAHoleStaysUncertain) {
  for (const auto state : {rules::BacktraceObject::kAbsent, rules::BacktraceObject::kLost}) {
    rules::IncompleteFile file{.layout = {kDataPool}, .size = 100, .backtrace_object = state};
    const auto first = rules::classify_absent_objects(file, [](uint64_t) { return true; }).value();
    file.backtrace_object = rules::BacktraceObject::kPresent;
    file.has_loss_marker = true;
    const auto repeated = rules::classify_absent_objects(
                              file, [](uint64_t) { return false; }, first.loss_marker)
                              .value();
    for (const rules::FindingNote& note : {first, repeated}) {
      const bool is_proven = state == rules::BacktraceObject::kLost;
      EXPECT_EQ(note.finding, is_proven ? Finding::kDataMissing : Finding::kDataUncertain);
      EXPECT_EQ(note.lost_bytes, is_proven ? 100 : 0);
      EXPECT_EQ(note.detail.find("may be holes") == std::string::npos, is_proven);
    }
  }
}

TEST(AbsentFirstObjectTest, UnprovenMarkerOfAnEarlierReleaseIsUncertain) {
  const rules::IncompleteFile file{.layout = {kDataPool}, .size = 100, .has_loss_marker = true};
  const auto note = rules::classify_absent_objects(
      file, [](uint64_t) { return false; }, "missing 0 unproven");
  EXPECT_EQ(note.value().finding, Finding::kDataUncertain);
}

TEST_F(LostFileUpdateTest, RepeatedDataFindingLeavesPendingStatistics) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  EXPECT_THAT(fs.recover().list_codes(file), Contains("data-missing"));
  // The MDS updates fragstat when it purges a stray, and leaves accounted_fragstat and the inode's dirstat.
  cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(kStray)).omap_header);
  fnode.accounted_fragstat.file_count = 1;
  fs.write_object({.object = get_dirfrag(kStray), .omap_header = cephfs::encode_fnode(fnode)});
  fs.edit_dentry(cephfs::get_mdsdir_inode(0), cephfs::format_stray_directory_name(kStray),
                 [](cephfs::Dentry& dentry) { dentry.store.inode.dirstat.file_count = 1; });
  outcome = fs.recover();
  EXPECT_EQ(outcome.list_codes(file), Codes{"data-missing"});
  EXPECT_THAT(outcome.list_codes(kStray), ::testing::Not(Contains("statistics")));
  EXPECT_EQ(outcome.summary.object_change_count, 0);
}

TEST(EmptiedStrayTest, DoesNotGrowToTheStripeUnitsThatTheMdsLeft) {
  constexpr uint32_t kStripeUnit = 65536;
  cephfs::InodeStore store{cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                              {kStripeUnit, 3, 2 * kStripeUnit, kDataPool})};
  store.old_inodes[2] = {2, store.inode};
  store.inode.nlink = 0;
  store.snap_blob = cephfs::encode_snap_realm({.past_parent_snapshots = {2}});
  evidence::InodeEvidence evidence{store.inode.number};
  evidence.add_record(
      evidence::StoredPrimary{{cephfs::get_stray_inode(0, 0), {}, "stray"},
                              evidence::summarize_inode(cephfs::make_primary_dentry(store, 3))});
  evidence.add_record(
      evidence::DataObject{.pool = kDataPool, .stat = evidence::ObjectStat{kStripeUnit + 100, 1}});
  const rules::Resolution resolution =
      rules::resolve_inode(evidence, {.data_pools = {kDataPool}, .ranks = {0}});
  ASSERT_TRUE(resolution.is_retained_stray());
  EXPECT_EQ(resolution.file.size, 0);
  EXPECT_THAT(resolution.findings, ::testing::IsEmpty());

  // The MDS has not emptied the stray yet, and would leak object 1 if the size stayed 0.
  evidence.add_record(
      evidence::DataObject{.pool = kDataPool, .index = 1, .stat = evidence::ObjectStat{1, 1}});
  EXPECT_GT(rules::resolve_inode(evidence, {.data_pools = {kDataPool}, .ranks = {0}}).file.size, 0);
}

TEST(WhiteoutTest, RaisesTheTruncateSequence) {
  cephfs::Inode inode = cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                           cephfs::make_default_layout(kDataPool));
  inode.size = 100;
  evidence::InodeEvidence evidence{inode.number};
  evidence.add_record(evidence::StoredPrimary{
      {cephfs::kRootInode, {}, "file"}, evidence::summarize_inode(cephfs::make_primary_dentry({inode}))});
  EXPECT_EQ(rules::resolve_inode(evidence, {.data_pools = {kDataPool}}).file.truncate_sequence, 0);
  evidence.add_record(evidence::Whiteout{kDataPool});
  const rules::FileState file = rules::resolve_inode(evidence, {.data_pools = {kDataPool}}).file;
  EXPECT_EQ(file.size, 100);
  EXPECT_GT(file.truncate_sequence, inode.truncate_seq);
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
    evidence.add_record(
        evidence::DataObject{.pool = kDataPool,
                             .stat = evidence::ObjectStat{1, first_seconds * std::nano::den, 0,
                                                          first_writer_id, is_written_after_failure}});
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool, .index = 1, .stat = evidence::ObjectStat{1, second_seconds * std::nano::den}});
    const rules::Resolution resolution = rules::resolve_inode(evidence, settings);
    return {std::max(inode.mtime, evidence::make_time(resolution.file.mtime_ns)).seconds,
            absl::c_any_of(resolution.findings, [](const rules::FindingNote& note) {
              return note.finding == Finding::kMtimeUncertain;
            })};
  }

  bool is_written_after_failure = false;
  using Result = std::pair<uint64_t, bool>;
  cephfs::Inode inode = cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                           cephfs::make_default_layout(kDataPool));
  evidence::Settings settings{.data_pools = {kDataPool}, .incomplete_journal_ranks = {0}};
};

TEST_F(OpenFileTest, OnlyAWriteOfDataRaisesTheMtimeAfterALostJournal) {
  EXPECT_EQ(resolve_mtime(1152, 0, 1000), Result(1000, true));
  EXPECT_EQ(resolve_mtime(1152, kWriterId + 1, 1000), Result(1152, false));
  EXPECT_EQ(resolve_mtime(1152, kWriterId, 1000), Result(1152, false));
  EXPECT_EQ(resolve_mtime(1152, 0, 1100), Result(1100, true));
  EXPECT_EQ(resolve_mtime(1152, 0, 1200), Result(1200, false));
}

TEST_F(OpenFileTest, OnlyARecordedWriterRaisesTheMtimeAfterTheFailure) {
  is_written_after_failure = true;
  EXPECT_EQ(resolve_mtime(1152, kWriterId + 1, 1000), Result(1000, true));
  EXPECT_EQ(resolve_mtime(1152, kWriterId, 1000), Result(1152, false));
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

TEST_F(OpenFileTest, OnlyAWriteOfDataRaisesTheMtimeIfTheJournalsAreComplete) {
  settings.incomplete_journal_ranks.clear();
  EXPECT_EQ(resolve_mtime(1152, 0, 1000), Result(1000, true));
  EXPECT_EQ(resolve_mtime(1152, kWriterId, 1000), Result(1152, false));
}

TEST_F(OpenFileTest, BytesBeyondTheSizeOfAClosedFileStayUnreferencedAfterAToolsWrite) {
  settings.incomplete_journal_ranks.clear();
  inode.client_ranges.clear();
  inode.size = 10;
  for (const bool is_tool : {false, true}) {
    evidence::InodeEvidence evidence{inode.number};
    evidence.add_record(evidence::StoredPrimary{
        {cephfs::kRootInode, {}, "file"}, evidence::summarize_inode(cephfs::make_primary_dentry({inode}))});
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool, .stat = evidence::ObjectStat{30, 2000 * std::nano::den, 0, kWriterId, is_tool}});
    const rules::Resolution resolution = rules::resolve_inode(evidence, settings);
    EXPECT_EQ(resolution.file.size, is_tool ? 10 : 30);
    EXPECT_EQ(resolution.findings.back().finding, is_tool ? Finding::kDataUnreferenced : Finding::kSizeGrown);
  }
}

}  // namespace
}  // namespace nsrebuild::testing
