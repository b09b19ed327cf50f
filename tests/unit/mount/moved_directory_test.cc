// P5 for an unpublished directory whose new parent was published for the sake of another subtree.
#include "tests/unit/mount/fixture.h"
#include "tests/unit/planner/small_filesystem.h"

namespace nsrebuild::mount::test {
namespace {

TEST(MovedDirectoryTest, KeepsItsOldFragtreeUntilItIsPublished) {
  testing::SmallFilesystem fs;
  const InodeNumber source = fs.add_directory(cephfs::kRootInode, "source");
  const InodeNumber moved = fs.add_directory(source, "moved");
  const InodeNumber urgent = fs.add_directory(source, "urgent");
  Names expected;
  for (const char* name : {"a", "b", "c", "d"}) expected[name] = fs.add_file(moved, name);
  fs.recover();
  // A split has created the new fragments, and has copied one entry.
  const cephfs::Frag left = cephfs::Frag{}.get_child(0, 1);
  const cephfs::Frag right = cephfs::Frag{}.get_child(1, 1);
  const bool is_left = left.contains(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, "a"));
  fs.write_dentry(moved, "a", fs.read_dentry(moved, "a"), is_left ? left : right);
  for (const cephfs::Frag leaf : {left, right}) {
    fs.write_object(
        {.object = testing::get_dirfrag(moved, leaf), .omap_header = cephfs::encode_fnode({.version = 500})});
  }
  fs.write_backtrace(testing::kMetadataPool, moved, {{cephfs::kRootInode, "moved", 900}});
  fs.write_backtrace(testing::kMetadataPool, urgent, {{cephfs::kRootInode, "urgent", 900}});
  const job::RecoveryJob job = fs.start_job();
  const auto start_mount = [&] {
    return Filesystem({fs.get_store(), fs.get_cluster()}, {"cephfs"},
                      fs.get_cluster().get_filesystem("cephfs"), false);
  };
  Filesystem earlier_mount = start_mount();
  ASSERT_EQ(resolve_path(earlier_mount, "/source/moved"), moved);
  recovery::run_request(job, {recovery::RequestKind::kPublishSubtree, "/urgent"}, {});
  ASSERT_THAT(fs.read_dentry(cephfs::kRootInode, "moved").store.frag_tree.get_leaves(), ::testing::SizeIs(2));

  EXPECT_EQ(list_names(earlier_mount, moved), expected);
  Filesystem later_mount = start_mount();
  EXPECT_EQ(list_names(later_mount, resolve_path(later_mount, "/moved")), expected);
}

}  // namespace
}  // namespace nsrebuild::mount::test
