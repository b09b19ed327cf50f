#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using SnapshotLayoutTest = FindingTest;

TEST_F(SnapshotLayoutTest, FileWithoutHeadDentryAndBacktraceGetsTheLayoutOfItsSnapshotDentry) {
  constexpr uint32_t kStripeUnit = 65536;
  const cephfs::FileLayout layout{kStripeUnit, 2, 2 * kStripeUnit, kDataPool};
  const InodeNumber striped_file = fs.allocate_inode();
  cephfs::Dentry dentry = fs.read_dentry(directory_a, "file");
  dentry.store.inode.number = striped_file;
  dentry.store.inode.layout = layout;
  fs.write_object(
      {.object = get_dirfrag(directory_a), .set_omap = {{"striped_2", cephfs::encode_dentry(dentry)}}});
  for (const uint64_t index : {0, 1})
    fs.write_object({.object = get_data_object(striped_file, index), .replace_data = "data"});
  recover_and_verify();
  const cephfs::Inode& inode = get_inode(format_lost_path("no-backtrace", striped_file, ""));
  EXPECT_EQ(inode.layout, layout);
  EXPECT_EQ(inode.size, kStripeUnit + 4);
}

}  // namespace
}  // namespace nsrebuild::testing
