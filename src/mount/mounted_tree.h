// The tree that a mount shows. Names come from each directory's view. Once a plan is committed, an inode's
// attributes come from the repaired tree, whichever name reaches it: its data exists only in the newest
// state, and the kernel keeps one set of attributes per inode. Thread-safe.
#pragma once

#include "mount/tree.h"

namespace nsrebuild::mount {

struct NameTarget {
  NodePtr node;
  bool is_final = false;    // No later publication replaces the name.
  bool is_current = false;  // The repaired tree has the same name for the inode.
};

class MountedTree {
 public:
  MountedTree(store::ObjectReader& store, JobMonitor& monitor, const store::FilesystemInfo& filesystem);

  NodePtr read_root_node() { return visible_tree_.locate_inode(cephfs::kRootInode, true)->node; }
  // Follows a hard link to its primary dentry. Throws EIO if that cannot be found.
  std::optional<NameTarget> resolve_name(const NodePtr& directory, std::string_view name);
  Listing list_directory(const NodePtr& directory) {
    return visible_tree_.get_reader().list_directory(*directory);
  }
  // Omits the names that the repaired tree lacks: only an earlier mode of the directory applied to those.
  Listing list_current_names(const NodePtr& directory);

  // Reads the inode from the repaired tree, or from an old view if that tree is unknown or lacks it.
  std::optional<Entry> reload_entry(const NodePtr& node);
  // Like reload_entry, but for a write: throws EROFS unless the repaired tree has the inode.
  Entry require_repaired_entry(const NodePtr& node);
  // Returns `directory` with the values from which its view is read. `entry` is the result of reload_entry.
  NodePtr refresh_directory_node(const NodePtr& directory, const Entry& entry);

  void set_dentry_barrier(const DirectoryReader::DentryBarrier& barrier) {
    visible_tree_.get_reader().set_dentry_barrier(barrier);
    repaired_tree_.get_reader().set_dentry_barrier(barrier);
  }

  // Where nothing is fenced, it equals the stored objects. Requires a plan.
  Tree& get_repaired_tree() { return repaired_tree_; }
  ViewResolver& get_repaired_views() { return repaired_views_; }

 private:
  std::optional<Entry> find_repaired_entry(const Node& node);
  NodePtr locate_link_target(InodeNumber inode);

  JobMonitor& monitor_;
  ViewResolver visible_views_;
  ViewResolver repaired_views_;
  Tree visible_tree_;
  Tree repaired_tree_;
};

}  // namespace nsrebuild::mount
