// The write fence: which directories and inodes the mount may change.
#pragma once

#include "mount/plan.h"
#include "mount/tree.h"

namespace nsrebuild::mount {

// Every node must be one of the repaired tree: its chain decides what lies above it.

// Throws FenceError if `directory` has unpublished changes, lies below an unpublished directory that is
// rebuilt or moved, is covered by a snapshot, is encrypted or has a charmap.
void require_writable_directory(Plan& plan, const Node& directory);

// Throws FenceError unless the directory that holds the inode of `entry` is writable, as is the inode itself
// if it is a directory, and the inode is neither encrypted nor covered by a snapshot.
void require_writable_inode(Plan& plan, const Entry& entry);

}  // namespace nsrebuild::mount
