// Rank 1 had /a, and is not in the MDS map, as after `ceph fs reset`. Its journal makes /a/file writable for
// all.
#include "cephfs/purge_queue.h"
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

class AbandonedJournalTest : public JournalHistoryTest {
 protected:
  void SetUp() override {
    JournalHistoryTest::SetUp();
    journals[1] = {{cephfs::SubtreeMapEvent{.stamp = {2000, 0}, .subtrees = {{{directory_a}, {}}}}}};
    cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 500);
    bit.store.inode.mode = S_IFREG | 0666;
    journal_change(directory_a, 500, 1).full_bits = {bit};
  }

  static cephfs::JournalEvent make_subtree_map(const std::vector<cephfs::DirfragId>& bounds) {
    return {cephfs::SubtreeMapEvent{.stamp = {3000, 0}, .subtrees = {{{kRoot}, bounds}}}};
  }

  static cephfs::JournalEvent make_client_update() {
    return {cephfs::UpdateEvent{.metablob = {.client_requests = {{{{cephfs::kClientEntity, 4100}, 1}, 1}}}}};
  }

  // Rank 1's journal is reset, and its purge queue still has /a/file.
  void queue_purge() {
    journals[1] = {{cephfs::ResetJournalEvent{}}};
    fs.write_log(cephfs::get_purge_queue_inode(1),
                 {cephfs::encode_purge_item(
                     {.action = cephfs::PurgeAction::kPurgeFile, .inode = file, .stamp = {2000, 0}})});
  }

  uint32_t recover_permissions() {
    recover_ranks();
    return get_inode("/a/file").mode & ACCESSPERMS;
  }
};

TEST_F(AbandonedJournalTest, OverrulesNothingAfterClientsHaveUsedTheTree) {
  const InodeNumber deleted = journal_creation(directory_a, "deleted", 502, 1);
  const InodeNumber written = journal_creation(directory_a, "written", 504, 1);
  fs.write_object({.object = get_data_object(written), .replace_data = "data"});
  journals[0] = {{cephfs::ResetJournalEvent{}}, make_subtree_map({}), make_client_update()};
  EXPECT_EQ(recover_permissions(), 0640);
  EXPECT_EQ(outcome.list_codes(deleted), Codes{});
  EXPECT_EQ(find_inode("/a/written"), written);
  EXPECT_EQ(outcome.summary.finding_counts[Finding::kJournalDamaged], 1);
}

TEST_F(AbandonedJournalTest, OverrulesNothingAfterRankZeroHasTrimmedItsJournal) {
  journals[0] = {make_subtree_map({})};
  EXPECT_EQ(recover_permissions(), 0640);
}

TEST_F(AbandonedJournalTest, OverrulesNothingIfItsRankExportedAnotherSubtree) {
  journals[1].push_back({cephfs::ExportEvent{.base = {directory_b}}});
  journals[0] = {make_subtree_map({})};
  EXPECT_EQ(recover_permissions(), 0640);
}

TEST_F(AbandonedJournalTest, AppliesIfItsRankExportedEverySubtree) {
  journals[1].push_back({cephfs::ExportEvent{.base = {directory_b}}});
  journals[1].push_back({cephfs::ImportFinishEvent{.base = {directory_b}}});
  journals[1].push_back({cephfs::ExportEvent{.base = {directory_a}}});
  journals[0] = {make_subtree_map({})};
  EXPECT_EQ(recover_permissions(), 0666);
}

TEST_F(AbandonedJournalTest, AppliesIfAnMdsWasOnlyStarted) {
  journals[0] = {{cephfs::ResetJournalEvent{}}, make_subtree_map({})};
  EXPECT_EQ(recover_permissions(), 0666);
}

TEST_F(AbandonedJournalTest, AppliesIfItsRankWasOnlyIdleBeforeTheCrash) {
  journals[0] = {make_subtree_map({{directory_a}}), make_client_update()};
  EXPECT_EQ(recover_permissions(), 0666);
}

TEST_F(AbandonedJournalTest, PurgeQueueDeletesNoFileThatRankZeroHasServed) {
  queue_purge();
  journals[0] = {make_subtree_map({})};
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_FALSE(outcome.list_codes(file).contains("possibly-deleted"));
}

TEST_F(AbandonedJournalTest, QueuedPurgeIsReportedIfRankZeroHasLostItsJournal) {
  queue_purge();
  fs.write_object({.object = {kMetadataPool, "", "200.00000000"}, .remove = true});
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_TRUE(outcome.list_codes(file).contains("possibly-deleted"));
}

// The rank has exported every subtree, so its journal applies.
TEST_F(AbandonedJournalTest, JournaledPurgeDeletesNoFileThatRankZeroHasServed) {
  queue_purge();
  journals[1] = {{cephfs::UpdateEvent{.stamp = {2000, 0}, .metablob = {.destroyed_inodes = {file}}}}};
  journals[0] = {make_subtree_map({})};
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(AbandonedJournalTest, PurgeQueueDeletesAFileWithoutObjects) {
  queue_purge();
  fs.write_object({.object = get_data_object(file), .remove = true});
  journals[0] = {make_subtree_map({})};
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), 0);
}

TEST_F(AbandonedJournalTest, PurgeQueueAppliesIfAnMdsWasOnlyStarted) {
  queue_purge();
  journals[0] = {{cephfs::ResetJournalEvent{}}, make_subtree_map({})};
  recover_ranks();
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
}

}  // namespace
}  // namespace nsrebuild::testing
