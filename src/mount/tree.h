// Resolves names and inode numbers to inodes. Thread-safe.
#pragma once

#include <array>
#include <span>

#include "cephfs/backtrace.h"
#include "mount/directory_reader.h"

namespace nsrebuild::mount {

// An inode and the location of its primary dentry.
struct Entry {
  NodePtr node;
  cephfs::InodeStore store;
  bool is_current = false;  // Set by MountedTree: `store` is that of the repaired tree.
};

// Serializes the writes to each directory.
class DirectoryLocks {
 public:
  static constexpr size_t kStripeCount = 61;
  using Guard = std::vector<std::unique_lock<std::mutex>>;

  static size_t get_stripe(InodeNumber directory) { return directory % kStripeCount; }
  Guard lock_directories(const std::vector<InodeNumber>& directories);

 private:
  std::array<std::mutex, kStripeCount> mutexes_;
};

class Tree {
 public:
  Tree(store::ObjectReader& store, ViewResolver& views, const store::FilesystemInfo& filesystem,
       std::shared_ptr<DentryCache> cache = nullptr);

  // Follows a hard link to its primary dentry. Throws EIO if that cannot be found.
  std::optional<Entry> find_entry(const NodePtr& directory, std::string_view name);
  // Reads the inode of `node`, also after its primary dentry moved.
  std::optional<Entry> reload_entry(const NodePtr& node);
  // Finds an inode at any depth, through `known_link` and the backtraces of the inode and its ancestors.
  std::optional<Entry> locate_inode(InodeNumber inode, bool is_directory,
                                    const std::optional<cephfs::Backpointer>& known_link = std::nullopt);
  // Finds the inode of `node`, whose chain may be a path in another tree.
  std::optional<Entry> locate_node(const Node& node);
  // Stores a hint for later searches. The chain of `node` must be a path in this tree.
  void record_location(const NodePtr& node);

  DirectoryReader& get_reader() { return reader_; }
  DirectoryLocks& get_locks() { return locks_; }

 private:
  using Ancestors = std::span<const cephfs::Backpointer>;

  struct Search;

  using Paths = std::vector<std::vector<cephfs::Backpointer>>;

  // Repeats search_inode while a mount renames the inode or an ancestor.
  std::optional<Entry> search_until_stable(InodeNumber inode, bool is_directory, Ancestors hint);
  // Appends the backtraces that it reads to `read_paths`.
  std::optional<Entry> search_inode(InodeNumber inode, bool is_directory, Ancestors hint, Paths& read_paths);
  // Finds a base inode, or an inode that is still where it was last located.
  std::optional<Entry> find_known_inode(InodeNumber inode);
  // Returns the next candidate path of the inode of `search`, or an empty one at the end.
  Ancestors get_candidate_path(Search& search, Paths& read_paths);
  std::optional<Entry> find_primary(const NodePtr& directory, std::string_view name, InodeNumber inode);
  Paths read_backtrace_paths(InodeNumber inode, bool is_directory);

  store::ObjectReader& store_;
  ViewResolver& views_;
  store::FilesystemInfo filesystem_;
  DirectoryReader reader_;
  DirectoryLocks locks_;
  BoundedCache<InodeNumber, NodePtr> located_nodes_{32 << 20};  // Hints: they are verified before use.
};

}  // namespace nsrebuild::mount
