// /a/file is open for writing. A client has set its mtime to 500, and renames it at time 3000.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

class OpenFileHistoryTest : public JournalHistoryTest {
 protected:
  static void set_times(cephfs::Inode& inode, uint32_t time_warp_sequence, uint32_t ctime_seconds) {
    inode.client_ranges[1] = {0, 1 << 22};
    inode.mtime = {500, 0};
    inode.ctime = {ctime_seconds, 0};
    inode.time_warp_seq = time_warp_sequence;
  }

  void store_times(uint32_t time_warp_sequence) {
    fs.edit_dentry(directory_a, "file",
                   [&](cephfs::Dentry& dentry) { set_times(dentry.store.inode, time_warp_sequence, 1500); });
  }

  void journal_times(const std::string& name, uint32_t time_warp_sequence, uint32_t ctime_seconds) {
    cephfs::FullBit bit = make_full_bit(directory_a, "file", name, ctime_seconds);
    set_times(bit.store.inode, time_warp_sequence, ctime_seconds);
    journal_change(directory_a, ctime_seconds).full_bits = {bit};
  }

  // A client writes `data` at time 2000.
  void write_first_object(const std::string& data = "changed") {
    fs.write_object(
        {.object = get_data_object(file), .replace_data = data, .mtime_ns = 2000 * std::nano::den});
  }

  void empty_first_object() {
    fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.size = 8 << 20; });
    fs.write_object({.object = get_data_object(file, 1), .replace_data = "old", .mtime_ns = 1});
    write_first_object("");
  }

  uint32_t recover_mtime(uint32_t time_warp_sequence) {
    journal_times("renamed", time_warp_sequence, 3000);
    recover_ranks();
    return get_inode("/a/renamed").mtime.seconds;
  }
};

TEST_F(OpenFileHistoryTest, WriteAfterAStoredExplicitMtimeRaisesIt) {
  store_times(1);
  write_first_object();
  EXPECT_EQ(recover_mtime(1), 2000);
}

TEST_F(OpenFileHistoryTest, WriteAfterAJournaledExplicitMtimeRaisesIt) {
  journal_times("file", 1, 1500);
  write_first_object();
  journal_times("file", 1, 2500);
  EXPECT_EQ(recover_mtime(1), 2000);
}

TEST_F(OpenFileHistoryTest, MtimeThatIsSetAgainAfterTheWriteStays) {
  store_times(1);
  journal_times("file", 1, 1600);
  write_first_object();
  journal_times("file", 2, 2500);
  EXPECT_EQ(recover_mtime(2), 500);
}

TEST_F(OpenFileHistoryTest, ObjectThatAClientHasEmptiedRaisesTheMtime) {
  empty_first_object();
  EXPECT_EQ(recover_mtime(0), 2000);
  EXPECT_FALSE(outcome.list_codes(file).contains("mtime-uncertain"));
}

TEST_F(OpenFileHistoryTest, EmptyObjectWithoutABacktraceMayBeOfAPermissionCheck) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  empty_first_object();
  EXPECT_EQ(recover_mtime(0), 2000);
  EXPECT_THAT(outcome.get_record(file, Finding::kMtimeUncertain).detail,
              ::testing::EndsWith("its mtime was 500"));
}

// A client's check of its pool permissions creates such an object.
TEST_F(OpenFileHistoryTest, EmptyObjectOfAFileWithoutDataKeepsTheMtime) {
  write_first_object("");
  EXPECT_EQ(recover_mtime(0), 500);
}

TEST_F(OpenFileHistoryTest, BacktraceInAnEmptyObjectLeavesTheMtimeCertain) {
  empty_first_object();
  fs.get_store().mark_written_by_mds(get_data_object(file));
  EXPECT_EQ(recover_mtime(0), 500);
  EXPECT_FALSE(outcome.list_codes(file).contains("mtime-uncertain"));
}

TEST_F(OpenFileHistoryTest, ScrubbedObjectWithoutABacktraceRaisesTheMtime) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  write_first_object();
  fs.get_store().mark_deep_scrubbed(get_data_object(file));
  EXPECT_EQ(recover_mtime(0), 2000);
}

TEST_F(OpenFileHistoryTest, ScrubbedObjectWithABacktraceMakesTheMtimeUncertain) {
  write_first_object();
  fs.get_store().mark_deep_scrubbed(get_data_object(file));
  EXPECT_EQ(recover_mtime(0), 500);
  EXPECT_TRUE(outcome.list_codes(file).contains("mtime-uncertain"));
}

}  // namespace
}  // namespace nsrebuild::testing
