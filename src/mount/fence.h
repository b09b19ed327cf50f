// The write fence: which directories and inodes the mount may change.
#pragma once

#include "mount/job_monitor.h"
#include "mount/tree.h"

namespace nsrebuild::mount {

// Throws EROFS if no plan is committed, or if `directory` has unpublished changes, lies below an unpublished
// directory that is rebuilt or moved, is covered by a snapshot, is encrypted or has a charmap.
void require_writable_directory(JobMonitor& monitor, const Node& directory);

// Throws EROFS unless the directory that holds the inode of `entry` is writable, as is the inode itself if it
// is a directory, and the inode is neither encrypted nor covered by a snapshot.
void require_writable_inode(JobMonitor& monitor, const Entry& entry);

}  // namespace nsrebuild::mount
