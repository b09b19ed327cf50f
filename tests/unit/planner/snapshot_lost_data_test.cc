// A deleted file that snapshot 2 of /a has only through a remote dentry, as after an unlink that is
// journaled.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

class SnapshotLostDataTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    FindingTest::SetUp();
  }

  // The stray has `head_size`. With `old_inode_size`, it has an old_inode of that size for the snapshot.
  void unlink_file(uint64_t head_size, std::optional<uint64_t> old_inode_size = {}) {
    const std::string name = cephfs::format_stray_dentry_name(file);
    cephfs::FullBit stray = make_full_bit(directory_a, "file", name, 500);
    if (old_inode_size) {
      cephfs::OldInode& old_inode = stray.store.old_inodes[2] = {.first = 2, .inode = stray.store.inode};
      old_inode.inode.size = *old_inode_size;
    }
    stray.first = 3;
    stray.store.inode.nlink = 0;
    stray.store.inode.size = head_size;
    stray.store.snap_blob =
        cephfs::encode_snap_realm({.sequence = 2, .current_parent_since = 3, .past_parent_snapshots = {2}});
    cephfs::MetaBlob metablob;
    metablob.add_lump({kStray}).full_bits = {stray};
    cephfs::Dirlump& lump = metablob.add_lump({directory_a});
    lump.null_bits = {{.name = "file", .first = 3, .version = 500}};
    lump.remote_bits = {{"file", 2, 2, 501, file, DT_REG}};
    write_intact_journal(metablob);
  }

  void delete_data() { fs.write_object({.object = get_data_object(file), .remove = true}); }
};

TEST_F(SnapshotLostDataTest, LossOfAllObjectsIsReportedInTheSnapshot) {
  unlink_file(7);
  delete_data();
  outcome = fs.recover();
  ASSERT_THAT(outcome.list_codes(file), Contains("data-uncertain"));
  EXPECT_EQ(outcome.get_record(file, Finding::kDataUncertain).path, "/a/.snap/*/file");
}

TEST_F(SnapshotLostDataTest, LossIsReportedIfOnlyAnOldInodeHasData) {
  unlink_file(0, 7);
  delete_data();
  EXPECT_THAT(fs.recover().list_codes(file), Contains("data-uncertain"));
}

TEST_F(SnapshotLostDataTest, EmptyFileHasLostNoData) {
  unlink_file(0, 0);
  delete_data();
  EXPECT_THAT(fs.recover().list_codes(file), Not(Contains("data-uncertain")));
}

TEST_F(SnapshotLostDataTest, FileWithItsObjectHasLostNoData) {
  unlink_file(7);
  EXPECT_THAT(fs.recover().list_codes(file), Not(Contains("data-uncertain")));
}

}  // namespace
}  // namespace nsrebuild::testing
