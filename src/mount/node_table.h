// The inodes that the kernel references, by inode number. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <mutex>

#include "mount/node.h"
#include "mount/write_errors.h"

namespace nsrebuild::mount {

class OpenFile;

class NodeTable {
 public:
  struct Record {
    NodePtr node;
    std::shared_ptr<OpenFile> open_file;  // Null unless the inode is an open regular file.
  };

  // Throws ESTALE if the inode is not referenced.
  Record get_record(InodeNumber inode) const;
  // Stores `node` as its inode's location and adds `reference_count` references. Does nothing if that leaves
  // none. Returns the open file, if any.
  std::shared_ptr<OpenFile> update_node(const NodePtr& node, uint64_t reference_count);
  void release_references(InodeNumber inode, uint64_t reference_count);
  // Returns the inode's open file, which `create` makes if there is none.
  std::shared_ptr<OpenFile> share_open_file(
      InodeNumber inode,
      const std::function<std::shared_ptr<OpenFile>(std::shared_ptr<WriteErrors>)>& create);
  // Returns the inode's open file and adds a reference, or returns null.
  std::shared_ptr<OpenFile> reference_open_file(InodeNumber inode);
  // These store a property of the kernel's copy of a referenced inode, and return its former value.
  bool mark_seen_under_lease(InodeNumber inode);
  uint64_t exchange_cache_generation(InodeNumber inode, uint64_t generation);

 private:
  struct Slot {
    NodePtr node;
    std::weak_ptr<OpenFile> open_file;
    std::shared_ptr<WriteErrors> write_errors;  // They outlive the open file. Null until the first open.
    uint64_t reference_count = 0;
    uint64_t cache_generation = 0;
    bool is_seen_under_lease = false;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<InodeNumber, Slot> slots_;
};

}  // namespace nsrebuild::mount
