#include "lab/simulation/sequence/mount_user.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/operation_generator.h"
#include "mount/errno_error.h"
#include "mount/filesystem.h"

namespace nsrebuild::lab {
namespace {

using std::chrono::milliseconds;

// Each operation with an unknown outcome multiplies the number of possible trees.
constexpr size_t kMaxTreeCount = 64;
// Most of the tree may be fenced.
constexpr int kMaxDrawCount = 4;

// The inode on which the kernel calls the operation.
InodeNumber get_target_inode(const Operation& operation) {
  if (operation.kind == OperationKind::kCreate) return operation.destination.directory;
  return operation.source.directory != 0 ? operation.source.directory : operation.inode;
}

class MountUser {
 public:
  MountUser(Site& site, Model& model, mount::Filesystem& filesystem)
      : site_(site), model_(model), filesystem_(filesystem) {}

  // Returns the errno value that FUSE would reply with, or 0.
  int call_filesystem(bool is_write, const std::function<void()>& call) {
    try {
      call();
      return 0;
    } catch (const std::exception& exception) {
      return filesystem_.handle_exception(exception, is_write);
    }
  }

  // Returns false if the operation had no effect.
  bool run_random_operation() {
    Simulator& simulator = site_.get_simulator();
    const ModelTree& tree = model_.get_tree(simulator.draw_below(model_.count_trees()));
    const Operation operation = draw_operation(simulator, tree, Client::kMount);
    const std::vector<ModelPath> paths = tree.list_paths();
    const auto target = absl::c_find_if(
        paths, [&](const ModelPath& path) { return path.inode == get_target_inode(operation); });
    if (call_filesystem(false, [&] { look_up_path(*target); }) != 0) return false;

    spdlog::info("mount: begins {}", describe_operation(operation));
    const uint64_t id = model_.begin_operation(operation);
    InodeNumber created_inode = 0;
    const int error_number = call_filesystem(true, [&] { created_inode = execute_operation(operation); });
    spdlog::info("mount: ends {}: {}", describe_operation(operation),
                 std::generic_category().message(error_number));
    if (error_number == 0) {
      site_.count_event(fmt::format("mount {} acknowledged", get_operation_name(operation.kind)));
      model_.end_operation(id, Reply::kAcknowledged, created_inode);
      return true;
    }
    site_.count_event(error_number == EIO ? "mount operation interrupted" : "mount operation refused");
    model_.end_operation(id, error_number == EIO ? Reply::kUnknown : Reply::kRefused);
    return error_number == EIO;
  }

 private:
  // An old view may have another inode at the path.
  void look_up_path(const ModelPath& path) {
    InodeNumber inode = cephfs::kRootInode;
    for (const auto name : absl::StrSplit(path.path, '/', absl::SkipEmpty()))
      inode = filesystem_.lookup_entry(inode, std::string(name)).node->inode;
    if (inode != path.inode) throw mount::ErrnoError(ENOENT);
  }

  // Returns the number of the inode that it created, or 0.
  InodeNumber execute_operation(const Operation& operation) {
    const ModelInode& values = operation.values;
    const InodeNumber target = get_target_inode(operation);
    if (operation.kind == OperationKind::kCreate) {
      const uint32_t mode = values.type | values.permissions.value();
      return filesystem_
          .create_inode(target, operation.destination.name, mode, {values.uid.value(), values.gid.value()})
          .node->inode;
    }
    if (operation.kind == OperationKind::kUnlink) {
      filesystem_.remove_entry(target, operation.source.name, S_ISDIR(values.type));
    } else if (operation.kind == OperationKind::kRename) {
      filesystem_.rename_entry(target, operation.source.name, operation.destination.name, true);
    } else if (operation.kind == OperationKind::kWrite) {
      const auto handle = filesystem_.open_file(target, true);
      filesystem_.write_file(*handle, operation.offset,
                             {reinterpret_cast<const char*>(&operation.word), kWordSize});
      handle->file->flush_writes();
    } else if (operation.kind == OperationKind::kTruncate) {
      filesystem_.set_attributes(target, {.size = operation.offset});
    } else {
      filesystem_.set_attributes(
          target, {.mode = values.permissions, .uid = values.uid, .gid = values.gid, .mtime = values.mtime});
    }
    return 0;
  }

  Site& site_;
  Model& model_;
  mount::Filesystem& filesystem_;
};

}  // namespace

// The mount holds std::mutex objects across store operations, so only the lease renewal has a fiber of its
// own.
void run_mount_user(Site& site, Model& model, const job::Backend& backend,
                    const std::function<bool()>& should_stop) {
  const store::FilesystemInfo info = backend.cluster.get_filesystem(kFilesystemName);
  mount::Filesystem filesystem(backend, {kFilesystemName}, info, true);
  MountUser user(site, model, filesystem);

  std::atomic<bool> is_unmounted = false;
  const auto unmount_event = backend.runtime.create_event();
  const auto renewer = backend.runtime.start_thread([&] {
    while (!is_unmounted) {
      user.call_filesystem(false, [&] { filesystem.renew_lease(); });
      unmount_event->wait_for(publish::kMountRenewalInterval);
    }
  });
  const absl::Cleanup unmount = [&] {
    is_unmounted = true;
    unmount_event->notify();
  };

  Simulator& simulator = site.get_simulator();
  const milliseconds max_interval(simulator.draw_one_of({10, 10, 300, 3000}));
  for (uint64_t count = 1 + simulator.draw_below(simulator.draw_one_of({6, 30})); count > 0; --count) {
    if (should_stop() || filesystem.is_closed() || model.count_trees() > kMaxTreeCount) break;
    for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
      if (user.run_random_operation()) break;
    }
    backend.runtime.sleep_for(simulator.draw_duration({}, max_interval));
  }
}

}  // namespace nsrebuild::lab
