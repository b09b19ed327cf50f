// A linked file whose objects show that an MDS has purged or emptied it.
#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"
#include "finding_fixture.h"
#include "rules/files/absent_objects.h"
#include "rules/resolve.h"
#include "store/placement.h"

namespace nsrebuild::testing {
namespace {

using rules::PurgeTrace;
using ::testing::Contains;
using ::testing::Not;

// The in-memory store has no clones, so these tests give the rule its evidence directly.
class PurgeTraceTest : public ::testing::Test {
 protected:
  PurgeTraceTest() { store.inode.size = 100; }

  void add_object(uint64_t index, uint64_t size) {
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool, .index = index, .stat = evidence::ObjectStat{size, 1, store.inode.truncate_seq}});
  }

  PurgeTrace find_trace() const {
    evidence::InodeEvidence linked = evidence;
    linked.add_record(evidence::StoredPrimary{{cephfs::kRootInode, {}, "file"},
                                              evidence::summarize_inode(cephfs::make_primary_dentry(store))});
    const auto file = rules::find_incomplete_file(linked, rules::resolve_inode(linked, settings), settings);
    return file ? file->purge_trace : PurgeTrace::kNone;
  }

  cephfs::InodeStore store{cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                              cephfs::make_default_layout(kDataPool))};
  evidence::InodeEvidence evidence{store.inode.number};
  evidence::Settings settings{
      .data_pools = {kDataPool}, .incomplete_journal_ranks = {0}, .may_have_emptied_files = true};
};

TEST_F(PurgeTraceTest, WhiteoutNeedsNeitherASizeNorAJournalLoss) {
  store.inode.size = 0;
  settings.incomplete_journal_ranks.clear();
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
  evidence.add_record(evidence::Whiteout{kDataPool});
  EXPECT_EQ(find_trace(), PurgeTrace::kWhiteout);
}

TEST_F(PurgeTraceTest, FileWithDataStaysDespiteAWhiteout) {
  evidence.add_record(evidence::Whiteout{kDataPool});
  add_object(1, 10);
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
}

TEST_F(PurgeTraceTest, AbsentObjectsNeedAJournalLoss) {
  EXPECT_EQ(find_trace(), PurgeTrace::kNoObject);
  settings.incomplete_journal_ranks.clear();
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
}

TEST_F(PurgeTraceTest, PendingBacktraceExplainsAbsentObjects) {
  evidence.has_pending_backtrace = true;
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
}

TEST_F(PurgeTraceTest, InlineDataNeedsNoObject) {
  store.inode.inline_version = 1;
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
}

TEST_F(PurgeTraceTest, TruncationExplainsAnEmptyObjectUnlessTheFileHasHardLinks) {
  store.inode.truncate_seq = 2;
  add_object(0, 0);
  EXPECT_EQ(find_trace(), PurgeTrace::kNone);
  store.inode.nlink = 2;
  EXPECT_EQ(find_trace(), PurgeTrace::kEmptied);
}

class PurgedFileTest : public FindingTest {
 protected:
  void purge_in_lost_journal(InodeNumber inode) {
    fs.write_object({.object = get_data_object(inode), .remove = true});
    fs.write_log(cephfs::get_journal_inode(0), {"not an event"});
  }
};

TEST_F(PurgedFileTest, LosesEveryNameAndKeepsItsAttributes) {
  fs.add_link(directory_c, "link", file);
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.uid = 1234; });
  fs.recover();
  const cephfs::Inode stored = fs.read_dentry(directory_a, "file").store.inode;
  purge_in_lost_journal(file);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(find_inode("/c/link"), 0);
  const cephfs::Inode& inode = get_inode(format_lost_path("deleted", file, "file"));
  EXPECT_EQ(std::tie(inode.uid, inode.mode, inode.size), std::tie(stored.uid, stored.mode, stored.size));
  EXPECT_EQ(outcome.get_record(file, Finding::kDeleted).previous_path, "/a/file");
  EXPECT_EQ(outcome.get_record(file, Finding::kLinkRemoved).path, "/c/link");
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("data-uncertain")));
}

TEST_F(PurgedFileTest, FilesOfALostPgStay) {
  constexpr size_t kFileCount = 400;
  std::vector<InodeNumber> files;
  for (size_t index = 0; index < kFileCount; ++index)
    files.push_back(fs.add_file(directory_c, std::to_string(index)));
  fs.recover();
  const uint32_t pg_count = fs.get_cluster().get_pool(kDataPool).pg_count;
  const auto compute_pg = [&](InodeNumber inode) {
    return store::compute_pg_index(store::compute_position("", get_data_object(inode).name), pg_count);
  };
  const auto is_in_lost_pg = [&](InodeNumber inode) { return compute_pg(inode) == compute_pg(file); };
  const InodeNumber purged = *absl::c_find_if_not(files, is_in_lost_pg);
  files.insert(files.end(), {file, nested});
  for (const InodeNumber inode : files) {
    if (is_in_lost_pg(inode)) fs.write_object({.object = get_data_object(inode), .remove = true});
  }
  purge_in_lost_journal(purged);
  outcome = fs.recover();
  EXPECT_EQ(fs.read_dentry(directory_a, "file").get_inode_number(), file);
  EXPECT_THAT(outcome.list_codes(purged), Contains("deleted"));
  EXPECT_EQ(outcome.summary.finding_counts[Finding::kDeleted], 1);
}

TEST_F(PurgedFileTest, LeavesItsNameToALowerVersionThatHasData) {
  const InodeNumber successor = fs.allocate_inode();
  fs.write_backtrace(kDataPool, successor, {{directory_a, "file", 5}, {kRoot, "a", 1}});
  fs.write_object({.object = get_data_object(successor), .replace_data = "successor"});
  purge_in_lost_journal(file);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), successor);
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
}

// Only a journal has /c/output, which has the btime 1000, a size and no object.
class ExpiredPurgeTest : public FindingTest {
 protected:
  void SetUp() override {
    FindingTest::SetUp();
    cephfs::FullBit bit = make_full_bit(directory_a, "file", "output", 5000);
    bit.store.inode.number = output;
    metablob.add_lump({directory_c}).full_bits = {bit};
    fs.write_journal(metablob);
  }

  void recover_with_expired_item(InodeNumber inode, uint32_t seconds,
                                 cephfs::PurgeAction action = cephfs::PurgeAction::kPurgeFile) {
    const InodeNumber queue = cephfs::get_purge_queue_inode(0);
    fs.write_log(queue, {cephfs::encode_purge_item({.action = action,
                                                    .inode = inode,
                                                    .layout = cephfs::make_default_layout(kDataPool),
                                                    .stamp = {seconds, 0}})});
    const store::ObjectId object{kMetadataPool, "", cephfs::format_object_name(queue, 0)};
    cephfs::JournalHeader header = cephfs::decode_journal_header(fs.read_object(object).data);
    header.expire_position = header.write_position;
    fs.write_object({.object = object, .replace_data = cephfs::encode_journal_header(header)});
    recover_and_verify();
  }

  const InodeNumber output = fs.allocate_inode();
  cephfs::MetaBlob metablob;
};

TEST_F(ExpiredPurgeTest, FileWithoutObjectsGoesToLostFound) {
  recover_with_expired_item(output, 1000);
  EXPECT_EQ(find_inode("/c/output"), 0);
  EXPECT_EQ(find_inode(format_lost_path("deleted", output, "output")), output);
  EXPECT_THAT(outcome.list_codes(output), Not(Contains("plan-corrected")));
}

TEST_F(ExpiredPurgeTest, ItemBeforeTheBtimeIsOfAnEarlierInode) {
  recover_with_expired_item(output, 999);
  EXPECT_EQ(find_inode("/c/output"), output);
  EXPECT_THAT(outcome.get_record(output, Finding::kDataUncertain).detail,
              ::testing::EndsWith("a lost journal entry may have deleted it"));
}

TEST_F(ExpiredPurgeTest, TruncationIsNoPurge) {
  recover_with_expired_item(output, 1000, cephfs::PurgeAction::kTruncateFile);
  EXPECT_EQ(find_inode("/c/output"), output);
}

TEST_F(ExpiredPurgeTest, CompleteJournalDecidesAlone) {
  write_complete_journal(metablob);
  recover_with_expired_item(output, 1000);
  EXPECT_EQ(find_inode("/c/output"), output);
}

TEST_F(ExpiredPurgeTest, FileWithAnObjectStays) {
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.size = 10 << 20; });
  fs.write_object({.object = get_data_object(file), .remove = true});
  fs.write_object({.object = get_data_object(file, 1), .replace_data = "data"});
  recover_with_expired_item(file, 1000);
  EXPECT_EQ(find_inode("/a/file"), file);
}

}  // namespace
}  // namespace nsrebuild::testing
