// Completes the writes of read-write mounts, so that a stock MDS can take over.
#pragma once

#include <functional>

#include "engine/job.h"
#include "store/cluster.h"
#include "store/object_store.h"

namespace nsrebuild::mount {

// 1. Completes the transactions that a mount had logged.
// 2. Moves unlinked inodes into rank 0's stray directories, from which the MDS purges them.
// 3. Updates the statistics of the modified directories and their ancestors, up to the base inodes.
//
// Call it after the mount lease is revoked, every planned object is written and the base inodes and stray
// directories exist. It is idempotent, and only reads if no mount has written. Every write to the filesystem
// is guarded by a version that was read before the preceding call of `confirm_lease`.
void settle_mount_writes(store::ObjectStore& store, const engine::JobLocation& location,
                         const store::FilesystemInfo& filesystem, const std::function<void()>& confirm_lease);

}  // namespace nsrebuild::mount
