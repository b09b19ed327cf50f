// A directory returns to a snapshot whose dirfrag is damaged only where that cannot close a cycle.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

// /a has snapshot 2, and /a/b has lost an entry. /c was renamed after the snapshot.
class SnapshotCycleTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    FindingTest::SetUp();
    fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) {
      dentry.first = 3;
      dentry.store.oldest_snap = 2;
      dentry.store.old_inodes[2] = {2, dentry.store.inode};
      dentry.store.snap_blob = cephfs::encode_snap_realm({.sequence = 2, .past_parent_snapshots = {2}});
    });
    fs.write_object({.object = get_dirfrag(directory_b), .set_omap = {{"other_head", "corrupt"}}});
  }

  void move_dentry(const std::string& name, InodeNumber new_parent) {
    cephfs::Dentry dentry = fs.read_dentry(kRoot, name);
    dentry.store.inode.version += 100;
    fs.write_dentry(new_parent, name, dentry);
    fs.remove_dentry(kRoot, name);
  }

  bool is_restored_in_b(const std::string& name) {
    fs.recover();
    return !fs.get_store()
                .read_object({.object = get_dirfrag(directory_b), .omap_keys = {name + "_2"}})
                .omap.empty();
  }
};

TEST_F(SnapshotCycleTest, DirectoryReturnsToItsFormerLocation) {
  fs.write_backtrace(kMetadataPool, directory_c, {{directory_b, "former", 1}});
  EXPECT_TRUE(is_restored_in_b("former"));
}

TEST_F(SnapshotCycleTest, AncestorOfTheSnapshotDoesNotReturnBelowIt) {
  fs.write_backtrace(kMetadataPool, directory_c, {{directory_b, "former", 1}});
  move_dentry("a", directory_c);
  EXPECT_FALSE(is_restored_in_b("former"));
}

TEST_F(SnapshotCycleTest, DirectoryThatWasMovedInIsAbsentFromEarlierSnapshots) {
  move_dentry("c", directory_b);
  EXPECT_FALSE(is_restored_in_b("c"));
}

}  // namespace
}  // namespace nsrebuild::testing
