// Bytes beyond the size of a closed file, when a journal reset has discarded its growth and an MDS has served
// since.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

constexpr uint64_t kObjectSize = 4 << 20;

class LostGrowthTest : public FindingTest {
 protected:
  // The file of 7 bytes is created at 1000, written at 2000 and has the ctime 3000. Returns its size after a
  // recovery.
  uint64_t recover_size(uint64_t index, uint64_t object_seconds, bool has_explicit_times = false) {
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) {
      dentry.store.inode.mtime = {2000, 0};
      dentry.store.inode.ctime = {3000, 0};
      dentry.store.inode.time_warp_seq = has_explicit_times ? 1 : 0;
    });
    fs.write_object({.object = get_data_object(file, index),
                     .replace_data = "content and more",
                     .mtime_ns = object_seconds * std::nano::den});
    recover_and_verify();
    return get_inode("/a/file").size;
  }
};

// A chmod raises the inode's version above that of its backtrace.
TEST_F(LostGrowthTest, AppendBeforeAChmodIsRestored) {
  fs.write_backtrace(kDataPool, file,
                     {{directory_a, "file", kInitialVersion - 2}, {kRoot, "a", kInitialVersion}});
  EXPECT_EQ(recover_size(0, 2500), 16);
  EXPECT_EQ(get_inode("/a/file").uid, 0);
}
TEST_F(LostGrowthTest, AppendAfterTheLastChangeStaysWithItsOwner) {
  EXPECT_EQ(recover_size(0, 3500), 16);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}
TEST_F(LostGrowthTest, MtimeBeforeTheChangeThatTheBacktraceHasIsNoAppend) {
  EXPECT_EQ(recover_size(0, 2500), 7);
}
TEST_F(LostGrowthTest, ObjectOfTheRecordedWriteMayHaveForeignBytes) { EXPECT_EQ(recover_size(0, 2000), 7); }
TEST_F(LostGrowthTest, LaterObjectBeforeAChmodIsRestored) {
  EXPECT_EQ(recover_size(1, 2500), kObjectSize + 16);
}
TEST_F(LostGrowthTest, LaterObjectBeforeARewriteIsUnreferenced) {
  EXPECT_EQ(recover_size(1, 1500), 7);
  EXPECT_EQ(outcome.list_codes(file), Codes{"data-unreferenced"});
  EXPECT_EQ(
      outcome.get_record(file, Finding::kDataUnreferenced).detail,
      fmt::format("object {:x}.00000001 in pool 2, which ends at file offset {}", file, kObjectSize + 16));
}
TEST_F(LostGrowthTest, DetailListsTheFirstObjectsOutsideTheLayout) {
  for (uint64_t index = 1; index <= 5; ++index) {
    fs.write_object({.object = {kSecondDataPool, "tenant", cephfs::format_object_name(file, index)},
                     .replace_data = "foreign"});
  }
  recover_and_verify();
  EXPECT_EQ(
      outcome.get_record(file, Finding::kDataUnreferenced).detail,
      fmt::format("object {0:x}.00000001 {1}; object {0:x}.00000002 {1}; object {0:x}.00000003 {1}; 2 more",
                  file, "in pool 3, namespace 'tenant'"));
}
TEST_F(LostGrowthTest, LaterObjectBeforeTheCreationIsForeign) { EXPECT_EQ(recover_size(1, 900), 7); }
// `cp -p` sets an mtime before its own writes.
TEST_F(LostGrowthTest, ExplicitMtimeDoesNotDateTheWrites) { EXPECT_EQ(recover_size(0, 2500, true), 7); }
TEST_F(LostGrowthTest, ExplicitBtimeDoesNotDateTheCreation) { EXPECT_EQ(recover_size(1, 1500, true), 7); }

}  // namespace
}  // namespace nsrebuild::testing
