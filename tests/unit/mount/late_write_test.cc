// Mounts and coordinators that are paused before a write, and wake after a client has changed the object.
#include "mount/settlement.h"
#include "tests/unit/mount/fixture.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using recovery::RequestKind;

constexpr uint64_t kObjectSize = 4 << 20;

class LateWriteTest : public MountTest {
 protected:
  // Plans a healthy filesystem, and writes /file with two objects.
  LateWriteTest() {
    generate_filesystem();
    run_request(store_, RequestKind::kPlan);
    write_file(*start_mount(store_, true), kRootInode, "file", std::string(kObjectSize + 1, 'x'));
  }

  std::map<store::ObjectId, lab::MemoryObject> dump_filesystem() const {
    auto objects = store_.dump_pool(parameters_.metadata_pool);
    objects.merge(store_.dump_pool(parameters_.data_pool));
    return objects;
  }

  // Returns false if the mount crashed, which it does instead of its write at `crash_index`.
  bool run_mount_operations(int crash_index) {
    HookedStore store(store_);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
    store.before_write = [&](const store::WriteRequest& /*request*/) {
      if (crash_index-- <= 0) throw store::StoreError("blocklisted", ESHUTDOWN);
    };
    try {
      filesystem->set_attributes(resolve_path(*filesystem, "/file"), {.size = 1});
      filesystem->rename_entry(kRootInode, "file", "renamed", false);
      filesystem->create_inode(kRootInode, "created", S_IFREG, {});
      filesystem->create_inode(kRootInode, "directory", S_IFDIR, {});
      filesystem->remove_entry(kRootInode, "renamed", false);
      return true;
    } catch (const store::StoreError&) {
      return false;
    }
  }

  void finalize_writes(store::ObjectStore& store) {
    const job::FilesystemWriter writer(job::RecoveryJob::open({store, cluster_}, selector_),
                                       [&](const job::Control& /*control*/) {
                                         if (is_reopened_)
                                           throw Error("the filesystem is reopened", ExitCode::kRefused);
                                       });
    finalize_mount_writes(writer, cluster_.get_filesystem("cephfs"));
  }

  // Pauses a settlement before its write at `pause_index`. Meanwhile, another one completes, and clients
  // apply `client_change` to that write's object. Returns false if the settlement has fewer writes.
  bool expect_paused_settlement_changes_nothing(int pause_index, store::WriteRequest client_change) {
    is_reopened_ = false;
    std::map<store::ObjectId, lab::MemoryObject> expected;
    HookedStore store(store_);
    store.before_write = [&](const store::WriteRequest& request) {
      if (!cluster_.get_filesystem("cephfs").uses_pool(request.object.pool) || pause_index-- != 0) return;
      finalize_writes(store_);
      EXPECT_THAT(scrub_store(store_), testing::IsEmpty());
      is_reopened_ = true;
      // A client leaves most objects alone.
      client_change.object = request.object;
      if (client_change.remove || client_change.replace_data) store_.write_object(client_change);
      expected = dump_filesystem();
    };
    try {
      finalize_writes(store);
    } catch (const Error& error) {
      EXPECT_TRUE(is_reopened_) << error.what();
    }
    EXPECT_TRUE(!is_reopened_ || dump_filesystem() == expected) << client_change.object.name;
    return is_reopened_;
  }

  bool is_reopened_ = false;
};

TEST_F(LateWriteTest, APausedSettlementChangesNothingAfterReopening) {
  const lab::MemoryStore planned = store_;
  int pause_count = 0;
  bool is_complete = false;
  for (int crash_index = 0; !is_complete; ++crash_index) {
    store_ = planned;
    is_complete = run_mount_operations(crash_index);
    const lab::MemoryStore written = store_;
    for (const store::WriteRequest& client_change :
         {store::WriteRequest{}, store::WriteRequest{.remove = true},
          store::WriteRequest{.replace_data = "client"}}) {
      for (int pause_index = 0;; ++pause_index, ++pause_count) {
        store_ = written;
        if (!expect_paused_settlement_changes_nothing(pause_index, client_change)) break;
      }
    }
  }
  EXPECT_GT(pause_count, 100);
}

TEST_F(LateWriteTest, APausedMountKeepsTheDataOfAClientOfAnMdsThatTheOperatorStarted) {
  HookedStore store(store_);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
  const std::unique_ptr<FileHandle> handle = filesystem->open_file(resolve_path(*filesystem, "/file"), true);
  filesystem->write_file(*handle, 0, "mount");
  std::optional<store::ObjectId> object;
  store.before_write = [&](const store::WriteRequest& request) {
    if (request.write_data.empty() || object) return;
    object = request.object;
    cluster_.set_joinable("cephfs", true);
    store_.write_object({.object = *object, .replace_data = "client"});
  };
  EXPECT_THROW(handle->file->flush_writes(), LeaseLostError);
  store.before_write = nullptr;
  EXPECT_EQ(store_.read_object({.object = object.value(), .data = store::ByteRange{}}).data, "client");
}

TEST_F(LateWriteTest, AMountWhoseWriteTimedOutIsBlocklistedAfterUnmounting) {
  HookedStore store(store_);
  store.before_write = [](const store::WriteRequest& request) {
    if (!request.write_data.empty()) throw store::StoreError("timed out", ETIMEDOUT);
  };
  EXPECT_THROW(write_file(*start_mount(store, true), kRootInode, "other", "text"), store::StoreError);
  run_request(store_, RequestKind::kRepair);
  EXPECT_THAT(cluster_.get_state().blocklist, testing::Contains(cluster_.get_state().client_address));
}

TEST_F(LateWriteTest, ARenameKeepsItsSourceIfAnotherProgramTookTheTargetName) {
  HookedStore store(store_);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
  Listings listings = list_tree(*filesystem);
  const auto largest = std::max_element(
      listings.begin(), listings.end(),
      [](const auto& left, const auto& right) { return left.second->size() < right.second->size(); });
  const InodeNumber directory = largest->first;
  const std::string source = largest->second->begin()->first;
  const cephfs::InodeStore stored = filesystem->get_entry(directory).store;
  const View view{.frag_tree = stored.frag_tree, .dir_hash = stored.inode.dir_hash};
  std::string target = "target";
  while (view.find_frag(target) == view.find_frag(source)) target += "x";
  const InodeNumber other_inode = (*largest->second)[target] =
      cephfs::kFirstRegularInode + (uint64_t{1} << 36);
  const std::string value = cephfs::encode_dentry(cephfs::make_primary_dentry({cephfs::make_inode(
      other_inode, S_IFREG | 0644, {}, cephfs::make_default_layout(parameters_.data_pool))}));
  store.before_write = [&, key = cephfs::format_dentry_key(target)](const store::WriteRequest& request) {
    if (request.set_omap.contains(key))
      store_.write_object({.object = request.object, .set_omap = {{key, value}}});
  };
  EXPECT_THROW(filesystem->rename_entry(directory, source, target, false), LeaseLostError);
  EXPECT_EQ(list_tree(*start_mount(store_)), listings);
}

}  // namespace
}  // namespace nsrebuild::mount::test
