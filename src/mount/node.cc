#include "mount/node.h"

#include <fmt/format.h>

namespace nsrebuild::mount {

NodePtr make_node(NodePtr parent, std::string name, const cephfs::InodeStore& store) {
  auto node = std::make_shared<Node>(Node{store.inode.number, std::move(parent), std::move(name)});
  if (store.inode.is_directory()) node->directory = std::make_unique<const cephfs::InodeStore>(store);
  return node;
}

NodePtr make_orphan_directory_node(InodeNumber inode, size_t job_index) {
  const InodeNumber directory =
      kFirstOrphanDirectory + job_index * kOrphanDirectoryCount + inode % kOrphanDirectoryCount;
  return make_node(nullptr, "", {.inode = cephfs::make_inode(directory, S_IFDIR, {})});
}

store::ObjectId get_orphan_directory_object(const engine::JobLocation& location, InodeNumber directory) {
  return {location.pool, location.rados_namespace,
          fmt::format("mount_orphans.{}", (directory - kFirstOrphanDirectory) % kOrphanDirectoryCount)};
}

store::ObjectId get_base_inode_object(store::PoolId metadata_pool, InodeNumber inode) {
  return {metadata_pool, "", cephfs::format_base_inode_object_name(inode)};
}

}  // namespace nsrebuild::mount
