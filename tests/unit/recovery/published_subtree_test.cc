// `publish --subtree` removes evidence for changes that it does not write, and the job is then replaced.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class PublishedSubtreeTest : public ReplacementTest {
 protected:
  void publish_and_replace_job(const std::vector<std::string>& paths) {
    make_plan();
    for (const std::string& path : paths) run_request(RequestKind::kPublishSubtree, path);
    write_through_mount();
    recover_filesystem({.restart = true});
    EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
  }

  // Returns a directory whose parent has no planned change but its statistics.
  InodeNumber add_nested_directory() {
    parent_ = filesystem_.add_directory(kRootInode, "parent");
    return filesystem_.add_directory(parent_, "child");
  }

  InodeNumber parent_ = 0;
  const cephfs::Time mtime_{2'000'000'000, 7};
};

TEST_F(PublishedSubtreeTest, DirectoryGetsTheMtimeOfARemovedFragment) {
  const InodeNumber child = add_nested_directory();
  store_.write_object({.object = get_dirfrag(child, {1 << 24}),
                       .omap_header = cephfs::encode_fnode({.fragstat = {.mtime = mtime_}})});
  publish_and_replace_job({"/parent/child"});
  EXPECT_EQ(filesystem_.read_dentry(parent_, "child").store.inode.mtime, mtime_);
}

// A split leaves the mtime there.
TEST_F(PublishedSubtreeTest, DirectoryGetsTheAccountedMtimeOfARewrittenFragment) {
  const InodeNumber child = add_nested_directory();
  filesystem_.add_file(child, "file");
  filesystem_.remove_dentry(child, "file");
  cephfs::Fnode fnode = cephfs::decode_fnode(filesystem_.read_object(get_dirfrag(child)).omap_header);
  fnode.accounted_fragstat.mtime = mtime_;
  fnode.version = 1;
  store_.write_object({.object = get_dirfrag(child), .omap_header = cephfs::encode_fnode(fnode)});
  publish_and_replace_job({"/parent/child"});
  EXPECT_EQ(filesystem_.read_dentry(parent_, "child").store.inode.mtime, mtime_);
}

// Only the backtrace of its file shows that the directory exists. /source has a file for its bucket.
TEST_F(PublishedSubtreeTest, DeletedDirectoryStaysInLostAndFoundAfterItsFileHasLeftIt) {
  const InodeNumber child = add_nested_directory();
  filesystem_.add_file(child, "file");
  filesystem_.remove_dentry(parent_, "child");
  store_.write_object({.object = get_dirfrag(child), .remove = true});
  filesystem_.write_log(
      cephfs::get_purge_queue_inode(0),
      {cephfs::encode_purge_item({.action = cephfs::PurgeAction::kPurgeFile, .inode = purged_}),
       cephfs::encode_purge_item({.action = cephfs::PurgeAction::kPurgeDirectory, .inode = child})});
  const std::string path = fmt::format("/lost+found/deleted/*/{:x}.child", child);
  const State damaged = save_state();
  recover_filesystem();
  ASSERT_TRUE(read_tree().contains(path));

  restore_state(damaged);
  publish_and_replace_job({"/source", "/lost+found/unlinked"});
  EXPECT_TRUE(read_tree().contains(path));
}

}  // namespace
}  // namespace nsrebuild::testing
