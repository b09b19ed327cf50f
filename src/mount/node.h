// Where an inode's primary dentry was last seen, and the objects that hold a directory's dentries.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cephfs/dirfrag.h"
#include "engine/job.h"
#include "store/cluster.h"

namespace nsrebuild::mount {

using cephfs::InodeNumber;

struct Node;
using NodePtr = std::shared_ptr<const Node>;

// Nodes are immutable, so their parent chains are acyclic. A chain may be out of date.
struct Node {
  InodeNumber inode = 0;
  NodePtr parent;  // Null for base inodes and orphan directories.
  std::string name;
  std::unique_ptr<const cephfs::InodeStore> directory;  // Null unless the inode is a directory.
};

NodePtr make_node(NodePtr parent, std::string name, const cephfs::InodeStore& store);

// The mount keeps unlinked inodes in orphan directories, which are dirfrag objects in the job's namespace.
// The real stray directories may be damaged or unpublished until reopening.
constexpr uint32_t kOrphanDirectoryCount = 64;
constexpr InodeNumber kFirstOrphanDirectory = InodeNumber{0xff} << 56;

constexpr bool is_orphan_directory(InodeNumber inode) { return inode >= kFirstOrphanDirectory; }
// Returns the orphan directory that holds `inode` once it is unlinked. `job_index` is 0 for the current job,
// and counts the replaced ones from 1, newest first.
NodePtr make_orphan_directory_node(InodeNumber inode, size_t job_index = 0);
constexpr size_t get_orphan_job_index(InodeNumber directory) {
  return (directory - kFirstOrphanDirectory) / kOrphanDirectoryCount;
}

// The stray directory that an orphan ends in.
inline InodeNumber get_orphan_stray_directory(InodeNumber inode) {
  return cephfs::get_stray_inode(0, inode % cephfs::kStrayDirectoriesPerRank);
}

store::ObjectId get_orphan_directory_object(const engine::JobLocation& location, InodeNumber directory);
store::ObjectId get_base_inode_object(store::PoolId metadata_pool, InodeNumber inode);

}  // namespace nsrebuild::mount
