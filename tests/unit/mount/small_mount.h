// Mounts of a SmallFilesystem, for tests that need particular inodes.
#pragma once

#include "tests/unit/mount/fixture.h"
#include "tests/unit/planner/small_filesystem.h"

namespace nsrebuild::mount::test {

class SmallMountTest : public ::testing::Test {
 protected:
  std::unique_ptr<Filesystem> start_mount(store::ObjectStore& store, bool is_writable) {
    return std::make_unique<Filesystem>(job::Backend{store, cluster_}, job::JobSelector{"cephfs"},
                                        cluster_.get_filesystem("cephfs"), is_writable);
  }
  std::unique_ptr<Filesystem> start_mount(bool is_writable = false) {
    return start_mount(fs_.get_store(), is_writable);
  }
  job::RecoveryJob run_request(recovery::RequestKind kind, std::string subtree_path = {}) {
    job::RecoveryJob job = recovery::start_job({fs_.get_store(), cluster_}, {"cephfs"}, {});
    recovery::run_request(job, {kind, std::move(subtree_path)}, {});
    return job;
  }
  // Only the backtrace records the move.
  void move_inode(store::PoolId pool, InodeNumber inode, InodeNumber parent, const std::string& name) {
    fs_.write_backtrace(pool, inode, {{parent, name, 900}});
  }

  nsrebuild::testing::SmallFilesystem fs_;
  // Unlike that of fs_, it reports the versions of the PGs.
  lab::MemoryCluster cluster_{fs_.get_cluster().get_state(), &fs_.get_store()};
};

}  // namespace nsrebuild::mount::test
