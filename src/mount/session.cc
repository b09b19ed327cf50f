#include "mount/session.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "base/text.h"
#include "mount/fuse_operations.h"
#include "publish/mount_lease.h"

namespace nsrebuild::mount {
namespace {

constexpr unsigned kMaxRequestThreadCount = 128;

// Calls `action` every `interval` until the mount is closed or the thread is destroyed.
std::jthread start_periodic_thread(Filesystem& filesystem, std::chrono::milliseconds interval,
                                   void (Filesystem::*action)()) {
  return std::jthread([&filesystem, interval, action](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    while (!never_notified.wait_for(lock, stop_token, interval,
                                    [&] { return stop_token.stop_requested() || filesystem.is_closed(); })) {
      try {
        (filesystem.*action)();
      } catch (const std::exception& error) {
        filesystem.handle_exception(error, false);
      }
    }
  });
}

void wait_for_unmount(fuse_session* session) {
  fuse_loop_config* config = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(config, kMaxRequestThreadCount);
  const int result = fuse_session_loop_mt(session, config);
  fuse_loop_cfg_destroy(config);
  if (result < 0) throw Error("the FUSE session failed: " + std::generic_category().message(-result));
}

void run_session(Filesystem& filesystem, const MountOptions& options) {
  std::string program_name = "nsrebuild";
  std::string mount_options =
      fmt::format("-ofsname=nsrebuild,subtype=nsrebuild,default_permissions,noatime,{}{}",
                  options.is_writable ? "rw" : "ro", options.allows_other_users ? ",allow_other" : "");
  std::array argument_values{program_name.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(static_cast<int>(argument_values.size()), argument_values.data());
  const fuse_lowlevel_ops operations = make_fuse_operations();
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> session(
      fuse_session_new(&arguments, &operations, sizeof(operations), &filesystem), fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (!session || fuse_set_signal_handlers(session.get()) != 0) throw Error("cannot create a FUSE session");
  const absl::Cleanup remove_handlers = [&] { fuse_remove_signal_handlers(session.get()); };
  if (fuse_session_mount(session.get(), options.mount_point.c_str()) != 0) {
    throw Error(fmt::format("cannot mount on {}: it must be a directory, and /dev/fuse must be accessible",
                            escape_name(options.mount_point)),
                ExitCode::kRefused);
  }
  const absl::Cleanup unmount = [&] { fuse_session_unmount(session.get()); };
  spdlog::info("Mounted on {}. {}", escape_name(options.mount_point), filesystem.describe_state());
  {
    const std::jthread flusher =
        start_periodic_thread(filesystem, kWriteBackInterval, &Filesystem::start_write_back);
    wait_for_unmount(session.get());
  }
  filesystem.finish_write_back();
}

}  // namespace

void serve_mount(const job::Backend& backend, const job::JobSelector& selector, const MountOptions& options) {
  const store::FilesystemInfo info = backend.cluster.get_filesystem(selector.filesystem_name);
  if (!info.up_ranks.empty()) {
    throw Error(
        fmt::format("an MDS holds a rank of filesystem {0}, so use a normal CephFS client; to recover the "
                    "filesystem, first run `ceph fs fail {0}`",
                    info.name),
        ExitCode::kRefused);
  }
  Filesystem filesystem(backend, selector, info, options.is_writable, options.client_fence);
  const std::jthread poller =
      start_periodic_thread(filesystem, std::chrono::milliseconds(kCacheTimeout) / 2, &Filesystem::poll_job);
  const std::jthread renewer =
      start_periodic_thread(filesystem, publish::kMountRenewalInterval, &Filesystem::renew_lease);
  const std::jthread truncator =
      start_periodic_thread(filesystem, kCacheTimeout, &Filesystem::finish_truncations);
  const std::jthread ticker =
      start_periodic_thread(filesystem, std::chrono::seconds(1), &Filesystem::record_tick);
  const std::jthread fencer =
      start_periodic_thread(filesystem, publish::kMountRenewalInterval, &Filesystem::restore_client_fence);
  run_session(filesystem, options);
}

}  // namespace nsrebuild::mount
