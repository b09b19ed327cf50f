// Attributes, access and the write fence follow the repaired tree, whichever name reaches an inode.
#include "cephfs/purge_queue.h"
#include "publish/unpublished_subtrees.h"
#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using nsrebuild::testing::kDataPool;
using recovery::RequestKind;
using ::testing::HasSubstr;

class RepairedTreeTest : public SmallMountTest {
 protected:
  RepairedTreeTest() {
    source_ = fs_.add_directory(kRootInode, "source");
    target_ = fs_.add_directory(kRootInode, "target");
    healthy_ = fs_.add_directory(kRootInode, "healthy");
    file_ = fs_.add_file(source_, "file");
    fs_.add_file(source_, "kept");
    fs_.add_link(healthy_, "link", file_);
    fs_.recover();
  }

  static int look_up_as_user(Filesystem& filesystem, const std::string& directory, const std::string& name) {
    return get_errno([&] { filesystem.lookup_entry(resolve_path(filesystem, directory), name, false); });
  }

  InodeNumber source_ = 0;
  InodeNumber target_ = 0;
  InodeNumber healthy_ = 0;
  InodeNumber file_ = 0;
};

TEST_F(RepairedTreeTest, OnlyRootHasAccessWhileThePermissionsAreUnknown) {
  EXPECT_EQ(look_up_as_user(*start_mount(), "/source", "kept"), 0);  // The last job has written every repair.
  move_inode(kDataPool, file_, target_, "file");
  recovery::start_job({fs_.get_store(), cluster_}, {"cephfs"}, {});
  const std::unique_ptr<Filesystem> filesystem = start_mount();
  EXPECT_EQ(look_up_as_user(*filesystem, "/source", "kept"), EACCES);
  run_request(RequestKind::kPlan);
  EXPECT_EQ(look_up_as_user(*filesystem, "/source", "kept"), 0);
  EXPECT_EQ(look_up_as_user(*filesystem, "/healthy", "link"), 0);
  EXPECT_EQ(look_up_as_user(*filesystem, "/source", "file"), EACCES);
  EXPECT_EQ(resolve_path(*filesystem, "/source/file"), file_);
}

TEST_F(RepairedTreeTest, AHardLinkIsReadableWhileTheDirfragOfItsPrimaryIsLost) {
  fs_.write_object({.object = nsrebuild::testing::get_dirfrag(source_), .remove = true});
  run_request(RequestKind::kPublishSubtree, "/healthy");
  const std::unique_ptr<Filesystem> filesystem = start_mount(true);
  EXPECT_EQ(read_file(*filesystem, resolve_path(*filesystem, "/healthy/link")), "content");
  EXPECT_EQ(get_errno([&] { filesystem->open_file(file_, true); }), EROFS);
  EXPECT_THAT(filesystem->describe_write_state(file_), HasSubstr("has not published"));
  EXPECT_EQ(filesystem->describe_write_state(healthy_), "It accepts writes.");
}

TEST_F(RepairedTreeTest, AFileThatWasOpenedByItsOldNameSharesTheWritesByItsNewName) {
  move_inode(kDataPool, file_, target_, "file");
  run_request(RequestKind::kPlan);
  const std::unique_ptr<Filesystem> filesystem = start_mount(true);
  const auto reader = filesystem->open_file(resolve_path(*filesystem, "/source/file"), false);
  run_request(RequestKind::kPublishSubtree, "/target");
  const auto writer = filesystem->open_file(resolve_path(*filesystem, "/target/file"), true);
  filesystem->write_file(*writer, 7, " and more");
  writer->file->flush_writes();
  EXPECT_EQ(filesystem->read_file(*reader, 0, 100).bytes, "content and more");
}

TEST_F(RepairedTreeTest, NothingIsCreatedInARemovedDirectory) {
  run_request(RequestKind::kPlan);
  const std::unique_ptr<Filesystem> filesystem = start_mount(true);
  resolve_path(*filesystem, "/target");
  filesystem->remove_entry(kRootInode, "target", true);
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, target_, "result", "text"); }), ENOENT);
}

TEST_F(RepairedTreeTest, AnOldViewRefusesAFileThatWasTruncatedAfterItsDentryWasStored) {
  recovery::start_job({fs_.get_store(), cluster_}, {"cephfs"}, {});
  fs_.get_store().set_truncate_sequence(nsrebuild::testing::get_data_object(file_), 2);
  const std::unique_ptr<Filesystem> filesystem = start_mount();
  EXPECT_EQ(get_errno([&] { filesystem->open_file(resolve_path(*filesystem, "/source/file"), false); }),
            ESTALE);
  EXPECT_EQ(read_file(*filesystem, resolve_path(*filesystem, "/source/kept")), "content");
}

TEST_F(RepairedTreeTest, AnOldViewRefusesTheHolesOfAFileInThePurgeQueue) {
  recovery::start_job({fs_.get_store(), cluster_}, {"cephfs"}, {});
  for (const std::string name : {"file", "kept"})
    fs_.edit_dentry(source_, name, [](cephfs::Dentry& dentry) { dentry.store.inode.size = 5 << 20; });
  fs_.write_log(cephfs::get_purge_queue_inode(0), {cephfs::encode_purge_item({.inode = file_})});
  const std::unique_ptr<Filesystem> filesystem = start_mount();
  const auto read_second_object = [&](const std::string& path) {
    const auto handle = filesystem->open_file(resolve_path(*filesystem, path), false);
    return std::string(filesystem->read_file(*handle, 4 << 20, 10).bytes);
  };
  EXPECT_EQ(get_errno([&] { read_second_object("/source/file"); }), ESTALE);
  EXPECT_EQ(read_second_object("/source/kept"), std::string(10, '\0'));
}

TEST_F(RepairedTreeTest, ARefusalAfterTheRepairDoesNotAskForAPlan) {
  run_request(RequestKind::kRepair);
  const std::unique_ptr<Filesystem> filesystem = start_mount(true);
  EXPECT_THAT(filesystem->describe_write_state(resolve_path(*filesystem, "/source")),
              ::testing::HasSubstr("every repair is written"));
}

TEST_F(RepairedTreeTest, AStrayDirectoryIsNotListedAsADamagedSubtree) {
  for (const InodeNumber directory : {source_, cephfs::get_stray_inode(0, 1)})
    fs_.write_object({.object = nsrebuild::testing::get_dirfrag(directory), .remove = true});
  const job::RecoveryJob job = run_request(RequestKind::kPlan);
  ASSERT_EQ(job.read_plan_summary()->planned_directory_count, 2);
  EXPECT_THAT(publish::list_unpublished_subtrees(job, 10).directories,
              ::testing::ElementsAre(::testing::Field(&publish::UnpublishedSubtree::path, "/source")));
}

}  // namespace
}  // namespace nsrebuild::mount::test
