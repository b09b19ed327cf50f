#include "mount/mounted_tree.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

// The MDS may have purged some or all of its objects.
bool is_deleted_stray(const Entry& entry) {
  return entry.store.inode.nlink <= 0 && entry.node->parent &&
         cephfs::is_stray_directory(entry.node->parent->inode);
}

bool is_final_view(ViewKind kind) { return kind == ViewKind::kCurrent || kind == ViewKind::kPlanned; }

}  // namespace

MountedTree::MountedTree(store::ObjectReader& store, JobMonitor& monitor,
                         const store::FilesystemInfo& filesystem)
    : monitor_(monitor),
      visible_views_(&monitor, filesystem.metadata_pool),
      repaired_views_(&monitor, filesystem.metadata_pool, ViewKind::kPlanned),
      visible_tree_(store, visible_views_, filesystem),
      repaired_tree_(store, repaired_views_, filesystem, visible_tree_.get_reader().get_cache()) {}

std::optional<NameTarget> MountedTree::resolve_name(const NodePtr& directory, std::string_view name) {
  ViewKind kind{};
  const std::optional<cephfs::Dentry> dentry =
      visible_tree_.get_reader().find_dentry(*directory, name, &kind);
  if (!dentry) return std::nullopt;
  const InodeNumber inode = dentry->get_inode_number();
  NameTarget target{dentry->is_primary() ? make_node(directory, std::string(name), dentry->store)
                                         : locate_link_target(inode)};
  if (!monitor_.get_plan()) {
    target.is_current = monitor_.is_tree_repaired();
    return target;
  }
  // A directory that the plan deletes has no old view: its objects stay until reopening.
  const std::optional<Entry> parent = find_repaired_entry(*directory);
  if (!parent) return target;
  target.is_final = is_final_view(kind);
  const std::optional<cephfs::Dentry> repaired =
      target.is_final ? dentry : repaired_tree_.get_reader().find_dentry(*parent->node, name);
  target.is_current = repaired && repaired->get_inode_number() == inode;
  if (target.is_current && repaired->is_primary())
    repaired_tree_.record_location(make_node(parent->node, std::string(name), repaired->store));
  return target;
}

Listing MountedTree::list_current_names(const NodePtr& directory) {
  if (!monitor_.get_plan() || is_final_view(visible_views_.get_view_kind(directory->inode)))
    return list_directory(directory);
  const std::optional<Entry> repaired = find_repaired_entry(*directory);
  if (!repaired) throw ErrnoError(EACCES);
  absl::flat_hash_set<size_t> current_hashes;
  repaired_tree_.get_reader()
      .list_directory(*repaired->node)
      .read_entries(0, [&](const ListedEntry& entry, uint64_t) {
        current_hashes.insert(absl::HashOf(entry.inode, entry.name));
        return true;
      });
  Listing listing;
  list_directory(directory).read_entries(0, [&](const ListedEntry& entry, uint64_t) {
    if (entry.name == ".." || current_hashes.contains(absl::HashOf(entry.inode, entry.name)))
      listing.append_entry(entry);
    return true;
  });
  return listing;
}

std::optional<Entry> MountedTree::reload_entry(const NodePtr& node) {
  if (monitor_.get_plan()) {
    if (std::optional<Entry> entry = find_repaired_entry(*node)) return entry;
  }
  std::optional<Entry> entry = visible_tree_.reload_entry(node);
  if (entry) entry->is_current = monitor_.is_tree_repaired();
  return entry;
}

Entry MountedTree::require_repaired_entry(const NodePtr& node) {
  if (!monitor_.get_plan() && !monitor_.read_plan()) {
    throw FenceError(monitor_.is_tree_repaired() ? "every repair is written, and only the reopening remains"
                                                 : "no recovery plan is committed");
  }
  std::optional<Entry> entry = find_repaired_entry(*node);
  if (!entry) throw FenceError("the repaired tree does not have it");
  return std::move(*entry);
}

// The repaired fragtree and hash function do not describe an old view.
NodePtr MountedTree::refresh_directory_node(const NodePtr& directory, const Entry& entry) {
  if (!entry.is_current) return entry.node;
  if (visible_views_.get_view_kind(directory->inode) == ViewKind::kPrior) return directory;
  return make_node(directory->parent, directory->name, entry.store);
}

std::optional<Entry> MountedTree::find_repaired_entry(const Node& node) {
  std::optional<Entry> entry = repaired_tree_.locate_node(node);
  // An old view may have an earlier inode with the same number.
  if (!entry || is_deleted_stray(*entry) || entry->store.inode.is_directory() != (node.directory != nullptr))
    return std::nullopt;
  entry->is_current = true;
  return entry;
}

NodePtr MountedTree::locate_link_target(InodeNumber inode) {
  std::optional<Entry> entry = monitor_.get_plan() ? repaired_tree_.locate_inode(inode, false) : std::nullopt;
  if (!entry) entry = visible_tree_.locate_inode(inode, false);
  if (!entry || entry->store.inode.is_directory()) throw ErrnoError(EIO);
  return entry->node;
}

}  // namespace nsrebuild::mount
