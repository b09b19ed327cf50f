// Completes the writes of read-write mounts, so that a stock MDS can take over.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::mount {

// 1. Completes the transactions that a mount had logged.
// 2. Moves unlinked inodes into rank 0's stray directories, from which the MDS purges them.
// 3. Splits the oversized dirfrags of the modified directories.
// 4. Updates the statistics of the modified directories and their ancestors, up to the base inodes.
//
// Call it after the mount lease is revoked, every planned object is written and the base inodes and stray
// directories exist. It is idempotent, and only reads if no mount has written.
void finalize_mount_writes(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::mount
