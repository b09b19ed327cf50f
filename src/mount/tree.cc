#include "mount/tree.h"

#include <algorithm>
#include <set>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

// Stale backtraces can form cycles. This exceeds the depth of any path shorter than PATH_MAX.
constexpr int kMaxLocateStepCount = 2500;

}  // namespace

DirectoryLocks::Guard DirectoryLocks::lock_directories(const std::vector<InodeNumber>& directories) {
  std::set<size_t> stripes;
  for (const InodeNumber directory : directories) stripes.insert(get_stripe(directory));
  Guard guard;
  for (const size_t stripe : stripes) guard.emplace_back(mutexes_[stripe]);
  return guard;
}

Tree::Tree(store::ObjectReader& store, ViewResolver& views, const store::FilesystemInfo& filesystem)
    : store_(store),
      views_(views),
      filesystem_(filesystem),
      reader_(store, views, filesystem.metadata_pool) {}

std::optional<Entry> Tree::find_entry(const NodePtr& directory, std::string_view name) {
  ViewKind view_kind{};
  std::optional<cephfs::Dentry> dentry = reader_.find_dentry(*directory, name, &view_kind);
  if (!dentry) return std::nullopt;
  if (dentry->is_primary()) {
    return Entry{make_node(directory, std::string(name), dentry->store), std::move(dentry->store),
                 view_kind == ViewKind::kCurrent};
  }
  std::optional<Entry> entry = locate_inode(dentry->remote_inode, false);
  if (!entry || entry->store.inode.is_directory()) throw ErrnoError(EIO);
  entry->is_final &= view_kind == ViewKind::kCurrent;
  return entry;
}

std::optional<Entry> Tree::reload_entry(const NodePtr& node) {
  if (!node->parent) return locate_inode(node->inode, true);
  if (auto entry = find_primary(node->parent, node->name, node->inode)) return entry;
  // The lock excludes a rename that has moved the dentry but not yet rewritten the backtrace.
  const DirectoryLocks::Guard guard = locks_.lock_directories({node->parent->inode});
  return locate_inode(node->inode, node->directory != nullptr);
}

std::optional<Entry> Tree::locate_inode(InodeNumber inode, bool is_directory) {
  int step_count = kMaxLocateStepCount;
  return locate_inode(inode, is_directory, {}, step_count);
}

std::optional<Entry> Tree::locate_inode(InodeNumber inode, bool is_directory, Ancestors hint,
                                        int& step_count) {
  if (--step_count < 0) return std::nullopt;
  if (cephfs::is_base_inode(inode)) {
    ViewKind view_kind{};
    cephfs::InodeStore store = reader_.read_base_inode(inode, &view_kind);
    return Entry{make_node(nullptr, "", store), std::move(store), view_kind == ViewKind::kCurrent};
  }
  if (const auto node = located_nodes_.find_value(inode)) {
    if (auto entry = find_primary((*node)->parent, (*node)->name, inode)) return entry;
  }
  const std::vector<cephfs::Backpointer> own_ancestors = read_ancestors(inode, is_directory);
  const bool is_same_link = !hint.empty() && !own_ancestors.empty() &&
                            hint[0].parent == own_ancestors[0].parent &&
                            hint[0].name == own_ancestors[0].name;
  for (const Ancestors ancestors : {Ancestors(own_ancestors), is_same_link ? Ancestors() : hint}) {
    if (ancestors.empty()) continue;
    const auto parent = locate_inode(ancestors[0].parent, true, ancestors.subspan(1), step_count);
    if (!parent || !parent->node->directory) continue;
    if (auto entry = find_primary(parent->node, ancestors[0].name, inode)) {
      located_nodes_.insert_value(inode, entry->node, 2 * sizeof(cephfs::InodeStore));
      return entry;
    }
  }
  if (!views_.has_plan()) return std::nullopt;
  return find_primary(make_orphan_directory_node(inode), cephfs::format_stray_dentry_name(inode), inode);
}

std::optional<Entry> Tree::find_primary(const NodePtr& directory, std::string_view name, InodeNumber inode) {
  ViewKind view_kind{};
  std::optional<cephfs::Dentry> dentry;
  try {
    dentry = reader_.find_dentry(*directory, name, &view_kind);
  } catch (const ErrnoError& error) {
    if (error.code().value() != EIO) throw;
  }
  if (!dentry || !dentry->is_primary() || dentry->store.inode.number != inode) return std::nullopt;
  return Entry{make_node(directory, std::string(name), dentry->store), std::move(dentry->store),
               view_kind == ViewKind::kCurrent};
}

std::optional<cephfs::Backtrace> Tree::read_backtrace(store::PoolId pool, InodeNumber inode) {
  store::ReadResult result =
      store_.read_object({.object = {pool, "", cephfs::format_object_name(inode, 0)}, .xattrs = true});
  try {
    return cephfs::decode_backtrace(result.xattrs[cephfs::kBacktraceXattr]);
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

std::vector<cephfs::Backpointer> Tree::read_ancestors(InodeNumber inode, bool is_directory) {
  if (cephfs::is_stray_directory(inode)) {
    return {{cephfs::get_mdsdir_inode(cephfs::get_inode_rank(inode)),
             cephfs::format_stray_directory_name(inode)}};
  }
  const std::vector<store::PoolId> pools =
      is_directory ? std::vector{filesystem_.metadata_pool} : filesystem_.data_pools;
  // A rename rewrites only the copy in the file's own pool, so the first pool's copy may be stale.
  std::vector<cephfs::Backpointer> ancestors;
  for (const store::PoolId pool : pools) {
    std::optional<cephfs::Backtrace> backtrace = read_backtrace(pool, inode);
    if (!backtrace || backtrace->ancestors.empty()) continue;
    if (ancestors.empty() || backtrace->ancestors[0].version > ancestors[0].version) {
      ancestors = std::move(backtrace->ancestors);
    }
    if (backtrace->pool == pool) break;
  }
  return ancestors;
}

}  // namespace nsrebuild::mount
