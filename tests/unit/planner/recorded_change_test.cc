// A change that a journal or a purge queue records is no damage.
#include "cephfs/purge_queue.h"
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

class RecordedChangeTest : public JournalHistoryTest {
 protected:
  // /a/file has the btime 1000.
  void recover_with_purge_item(uint32_t seconds) {
    fs.write_log(cephfs::get_purge_queue_inode(0),
                 {cephfs::encode_purge_item(
                     {.action = cephfs::PurgeAction::kPurgeFile, .inode = file, .stamp = {seconds, 0}})});
    recover_and_verify();
  }
};

TEST_F(RecordedChangeTest, JournaledUnlinkOfAHardLinkNeedsNoReview) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  journal_change(directory_c, 500).null_bits = {{.name = "link", .version = 500}};
  journal_change(directory_a, 500).full_bits = {make_full_bit(directory_a, "file", "file", 500)};
  recover_ranks();
  EXPECT_EQ(outcome.get_record(file, Finding::kDentryRemoved).previous_path, "/c/link");
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("link-removed")));
}

TEST_F(RecordedChangeTest, JournaledUnlinkOfEveryNameNeedsNoReview) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  journal_change(directory_c, 500).null_bits = {{.name = "link", .version = 500}};
  journal_change(directory_a, 500).null_bits = {{.name = "file", .version = 500}};
  cephfs::FullBit stray = make_full_bit(directory_a, "file", fmt::format("{:x}", file), 502);
  stray.store.inode.nlink = 0;
  journal_change(kStray, 502).full_bits = {stray};
  recover_ranks();
  EXPECT_FALSE(tree.contains("/c/link"));
  EXPECT_EQ(outcome.get_record(file, Finding::kDentryRemoved).previous_path, "/c/link");
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("link-removed")));
}

TEST_F(RecordedChangeTest, JournaledReplacementOfAJournaledHardLinkNeedsNoReview) {
  journal_change(directory_c, 500).remote_bits = {
      {.name = "link", .version = 500, .inode = file, .dentry_type = DT_REG}};
  const InodeNumber replacement = journal_creation(directory_c, "link", 502);
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), replacement);
  EXPECT_THAT(outcome.list_codes(file), Contains("dentry-removed"));
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("link-removed")));
}

TEST_F(RecordedChangeTest, JournaledHardLinkThatLosesToABacktraceNeedsReview) {
  journal_change(directory_c, 500).remote_bits = {
      {.name = "link", .version = 500, .inode = file, .dentry_type = DT_REG}};
  const InodeNumber rival = fs.allocate_inode();
  fs.write_backtrace(kDataPool, rival, {{directory_c, "link", 600}});
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), rival);
  EXPECT_EQ(outcome.get_record(file, Finding::kLinkRemoved).path, "/c/link");
}

TEST_F(RecordedChangeTest, DirfragIsMissingOnlyIfItWasStored) {
  journal_change(directory_c, 1).state = cephfs::kDirlumpComplete;
  for (const InodeNumber directory : {directory_b, directory_c})
    fs.write_object({.object = get_dirfrag(directory), .remove = true});
  write_journals();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("fragment-missing"));
  EXPECT_THAT(outcome.list_codes(directory_c), Not(Contains("fragment-missing")));
}

TEST_F(RecordedChangeTest, PurgeItemFromBeforeTheInodeDeletesNothing) {
  recover_with_purge_item(900);
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(RecordedChangeTest, LaterPurgeItemDeletesTheInode) {
  recover_with_purge_item(1000);
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
}

}  // namespace
}  // namespace nsrebuild::testing
