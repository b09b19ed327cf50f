// A stock MDS stores and journals dentries up to osd_max_write_size, 90 MiB by default.
#include <random>

#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using recovery::RequestKind;

class LargeValueTest : public SmallMountTest {
 protected:
  LargeValueTest() {
    fs_.recover();
    // Random bytes do not compress.
    std::mt19937_64 random(1);
    for (size_t offset = 0; offset < value_.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = random();
      std::memcpy(&value_[offset], &word, sizeof(word));
    }
  }

  bool has_large_xattr(InodeNumber parent, const std::string& name) {
    return fs_.read_dentry(parent, name).store.xattrs.at("user.large") == value_;
  }

  const InodeNumber volumes_ = fs_.add_directory(kRootInode, "volumes");
  const InodeNumber file_ = fs_.add_file(volumes_, "file");
  std::string value_ = std::string(85 << 20, '\0');
};

TEST_F(LargeValueTest, StoredDentryIsPlannedMountedPublishedAndReverted) {
  fs_.edit_dentry(kRootInode, "volumes",
                  [&](cephfs::Dentry& dentry) { dentry.store.xattrs["user.large"] = value_; });
  move_inode(nsrebuild::testing::kDataPool, file_, kRootInode, "moved");
  const store::ObjectId root_dirfrag = nsrebuild::testing::get_dirfrag(kRootInode);
  const auto damaged_omap = fs_.read_object(root_dirfrag).omap;

  run_request(RequestKind::kPlan);
  EXPECT_EQ(resolve_path(*start_mount(), "/volumes/file"), file_);
  run_request(RequestKind::kPublishSubtree, "/");
  EXPECT_EQ(resolve_path(*start_mount(), "/moved"), file_);

  run_request(RequestKind::kRepair);
  EXPECT_EQ(fs_.read_dentry(kRootInode, "volumes").store.inode.dirstat.file_count, 0);
  EXPECT_TRUE(has_large_xattr(kRootInode, "volumes"));

  run_request(RequestKind::kUndo);
  EXPECT_TRUE(fs_.read_object(root_dirfrag).omap == damaged_omap);
}

TEST_F(LargeValueTest, JournaledDentryIsMoved) {
  cephfs::MetaBlob metablob;
  cephfs::FullBit& bit =
      metablob.add_lump({kRootInode})
          .full_bits.emplace_back(cephfs::FullBit{
              .name = "moved", .version = 200, .store = fs_.read_dentry(volumes_, "file").store});
  bit.store.inode.version = 200;
  bit.store.xattrs["user.large"] = value_;
  fs_.write_journal(metablob);

  run_request(RequestKind::kRepair);
  EXPECT_EQ(fs_.read_dentry(kRootInode, "moved").get_inode_number(), file_);
  EXPECT_TRUE(has_large_xattr(kRootInode, "moved"));
}

}  // namespace
}  // namespace nsrebuild::mount::test
