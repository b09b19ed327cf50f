// Serves a filesystem through FUSE.
#pragma once

#include <string>

#include "job/recovery_job.h"
#include "mount/client_fence.h"

namespace nsrebuild::mount {

struct MountOptions {
  std::string mount_point;
  bool is_writable = false;
  bool allows_other_users = false;
  ClientFence client_fence;
};

// Returns after the filesystem is unmounted, or after SIGINT, SIGTERM or SIGHUP, which unmount it. Throws
// Error(kRefused) if an MDS holds a rank, the write lease is taken, or the mount point is unusable.
void serve_mount(const job::Backend& backend, const job::JobSelector& selector, const MountOptions& options);

}  // namespace nsrebuild::mount
