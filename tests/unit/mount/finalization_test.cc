// The finalization of many writes takes few rounds, and continues from its checkpoint.
#include "transaction/finalization.h"

#include <atomic>

#include "tests/unit/mount/fixture.h"

namespace nsrebuild::mount::test {
namespace {

class FinalizationTest : public MountTest {
 protected:
  static constexpr int kDirectoryCount = 1000;

  FinalizationTest() {
    generate_filesystem();
    run_request(store_, recovery::RequestKind::kPlan);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
    for (int index = 0; index < kDirectoryCount; ++index) {
      const InodeNumber directory =
          filesystem->create_inode(cephfs::kRootInode, std::to_string(index), S_IFDIR | 0755, {})
              .store.inode.number;
      write_file(*filesystem, directory, "kept", "text");
      write_file(*filesystem, directory, "removed", "text");
      filesystem->remove_entry(directory, "removed", false);
    }
  }

  // Returns false if it needs more than `max_read_count` rounds of reads.
  bool finalize_writes(int max_read_count = INT_MAX) {
    HookedStore store(store_);
    const job::FilesystemWriter writer(job::RecoveryJob::open({store, cluster_}, selector_),
                                       [&](const job::Control&) { ++check_count_; });
    std::atomic<int> read_count = 0;
    store.before_read = [&] {
      if (++read_count > max_read_count) throw store::StoreError("timed out", ETIMEDOUT);
    };
    try {
      transaction::finalize_mount_writes(writer, cluster_.get_filesystem("cephfs"));
      return true;
    } catch (const store::StoreError&) {
      return false;
    }
  }

  int check_count_ = 0;
};

TEST_F(FinalizationTest, WritesInBatches) {
  ASSERT_TRUE(finalize_writes());
  EXPECT_THAT(scrub_store(store_), testing::IsEmpty());
  EXPECT_LT(check_count_, kDirectoryCount / 2);
}

TEST_F(FinalizationTest, EndsAlthoughNoAttemptCanReadEveryDirectory) {
  int attempt_count = 1;
  while (!finalize_writes(kDirectoryCount)) ASSERT_LT(++attempt_count, 100);
  EXPECT_GT(attempt_count, 1);
  EXPECT_THAT(scrub_store(store_), testing::IsEmpty());
}

TEST_F(MountTest, ReopeningResumesAfterTheFinalizationHasChangedCreatedDirfrags) {
  generate_filesystem({.rename_count = 10, .cycle_count = 1});
  run_request(store_, recovery::RequestKind::kPublishSubtree, "/");
  {
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
    const Names names = list_names(*filesystem, resolve_path(*filesystem, "/lost+found/cycle")).value();
    write_file(*filesystem, resolve_path(*filesystem, "/lost+found/cycle/" + names.begin()->first), "new",
               "text");
  }
  HookedStore store(store_);
  bool is_finalizing = false;
  store.before_write = [&](const store::WriteRequest& request) {
    is_finalizing |= request.set_omap.contains("finalization/progress");
    if (is_finalizing && request.object.name == cephfs::format_base_inode_object_name(cephfs::kRootInode))
      throw Error("interrupted");
  };
  EXPECT_THROW(recovery::run_request(job::RecoveryJob::open({store, cluster_}, selector_),
                                     {recovery::RequestKind::kRecover}, {}),
               Error);
  recovery::run_request(job::RecoveryJob::open({store_, cluster_}, selector_),
                        {recovery::RequestKind::kRecover}, {});
  EXPECT_THAT(scrub_store(store_), testing::IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::mount::test
