// The settlement splits a dirfrag that the mount has filled.
#include "mount/settlement.h"
#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using FragmentSplitTest = SmallMountTest;

TEST_F(FragmentSplitTest, KeepsEveryEntryAfterACrashAtAnyWrite) {
  const InodeNumber directory = fs_.add_directory(kRootInode, "directory");
  fs_.recover();
  const job::RecoveryJob job = run_request(recovery::RequestKind::kPlan);
  Names expected;
  {
    const std::unique_ptr<Filesystem> filesystem = start_mount(true);
    resolve_path(*filesystem, "/directory");
    for (int index = 0; index <= 10'000; ++index) {
      const std::string name = std::to_string(index);
      expected[name] =
          filesystem->create_inode(directory, name, index % 1000 == 0 ? S_IFDIR : S_IFREG, {}).node->inode;
    }
    write_file(*filesystem, expected["0"], "file", "text");
  }
  const auto finalize_writes = [&](store::ObjectStore& store) {
    finalize_mount_writes({job::RecoveryJob::open({store, cluster_}, {"cephfs"}), [](const job::Control&) {}},
                          cluster_.get_filesystem("cephfs"));
  };
  const lab::MemoryStore written = fs_.get_store();
  for (int crash_index = 0, write_count = 1; crash_index < write_count; ++crash_index) {
    SCOPED_TRACE(crash_index);
    fs_.get_store() = written;
    HookedStore store(fs_.get_store());
    write_count = 0;
    store.before_write = [&](const store::WriteRequest& request) {
      if (request.object.pool == nsrebuild::testing::kMetadataPool && write_count++ == crash_index)
        throw store::StoreError("blocklisted", ESHUTDOWN);
    };
    try {
      finalize_writes(store);
    } catch (const store::StoreError&) {
      ++write_count;
      finalize_writes(fs_.get_store());
    }
    ASSERT_THAT(fs_.read_dentry(kRootInode, "directory").store.frag_tree.get_leaves(), ::testing::SizeIs(4));
    ASSERT_THAT(scrub_store(fs_.get_store()), ::testing::IsEmpty());
    ASSERT_THAT(fs_.read_object(nsrebuild::testing::get_dirfrag(directory)).omap, ::testing::IsEmpty());
    const std::unique_ptr<Filesystem> filesystem = start_mount();
    ASSERT_TRUE(list_names(*filesystem, resolve_path(*filesystem, "/directory")) == expected);
  }
}

TEST_F(FragmentSplitTest, AResumedReopeningAcceptsTheRemovalOfASplitDirfrag) {
  const InodeNumber directory = fs_.add_directory(kRootInode, "directory");
  fs_.edit_dentry(kRootInode, "directory",
                  [](cephfs::Dentry& dentry) { dentry.store.frag_tree.splits[{}] = 1; });
  fs_.recover();
  const job::RecoveryJob job = run_request(recovery::RequestKind::kPlan);
  const cephfs::Frag left = cephfs::Frag{}.get_child(0, 1);
  {
    const std::unique_ptr<Filesystem> filesystem = start_mount(true);
    resolve_path(*filesystem, "/directory");
    for (int index = 0, count = 0; count <= 10'000; ++index) {
      const std::string name = std::to_string(index);
      if (!left.contains(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, name))) continue;
      filesystem->create_inode(directory, name, S_IFREG, {});
      ++count;
    }
  }
  const store::ObjectId split_object = nsrebuild::testing::get_dirfrag(directory, left);
  ASSERT_TRUE(fs_.read_object(split_object).exists);
  HookedStore store(fs_.get_store());
  store.before_write = [&](const store::WriteRequest& request) {
    if (request.object.pool == split_object.pool && !fs_.read_object(split_object).exists)
      throw Error("injected");
  };
  EXPECT_THROW(recovery::run_request(job::RecoveryJob::open({store, cluster_}, {"cephfs"}),
                                     {recovery::RequestKind::kRepair}, {}),
               Error);
  EXPECT_NO_THROW(recovery::run_request(job, {recovery::RequestKind::kRepair}, {}));
  EXPECT_THAT(scrub_store(fs_.get_store()), ::testing::IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::mount::test
