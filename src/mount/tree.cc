#include "mount/tree.h"

#include <algorithm>
#include <set>

#include "mount/errno_error.h"

namespace nsrebuild::mount {

// The search for one inode. Its candidate paths are `hint` and then its own backtraces.
struct Tree::Search {
  InodeNumber inode = 0;
  bool is_directory = false;
  Ancestors hint;  // The path according to a descendant's backtrace. Empty once it has been tried.
  std::optional<Paths> own_paths;  // Unset until they are read.

  void discard_candidate_path() {
    if (hint.empty()) own_paths->pop_back();
    hint = {};
  }
};

DirectoryLocks::Guard DirectoryLocks::lock_directories(const std::vector<InodeNumber>& directories) {
  std::set<size_t> stripes;
  for (const InodeNumber directory : directories) stripes.insert(get_stripe(directory));
  Guard guard;
  for (const size_t stripe : stripes) guard.emplace_back(mutexes_[stripe]);
  return guard;
}

Tree::Tree(store::ObjectReader& store, ViewResolver& views, const store::FilesystemInfo& filesystem,
           std::shared_ptr<DentryCache> cache)
    : store_(store),
      views_(views),
      filesystem_(filesystem),
      reader_(store, views, filesystem.metadata_pool,
              cache ? std::move(cache) : std::make_shared<DentryCache>(views.get_runtime())) {}

std::optional<Entry> Tree::find_entry(const NodePtr& directory, std::string_view name) {
  std::optional<cephfs::Dentry> dentry = reader_.find_dentry(*directory, name);
  if (!dentry) return std::nullopt;
  if (dentry->is_primary())
    return Entry{make_node(directory, std::string(name), dentry->store), std::move(dentry->store)};
  std::optional<Entry> entry = locate_inode(dentry->remote_inode, false);
  if (!entry || entry->store.inode.is_directory()) throw ErrnoError(EIO);
  return entry;
}

std::optional<Entry> Tree::reload_entry(const NodePtr& node) {
  if (!node->parent) return locate_inode(node->inode, true);
  if (auto entry = find_primary(node->parent, node->name, node->inode)) return entry;
  return locate_inode(node->inode, node->directory != nullptr);
}

std::optional<Entry> Tree::locate_inode(InodeNumber inode, bool is_directory,
                                        const std::optional<cephfs::Backpointer>& known_link) {
  if (std::optional<Entry> entry = find_known_inode(inode)) return entry;
  return search_until_stable(inode, is_directory, known_link ? Ancestors(&*known_link, 1) : Ancestors());
}

std::optional<Entry> Tree::locate_node(const Node& node) {
  if (std::optional<Entry> entry = find_known_inode(node.inode)) return entry;
  std::vector<cephfs::Backpointer> path;
  for (const Node* child = &node; child->parent && !is_orphan_directory(child->parent->inode);
       child = child->parent.get()) {
    path.push_back({child->parent->inode, child->name});
  }
  return search_until_stable(node.inode, node.directory != nullptr, path);
}

void Tree::record_location(const NodePtr& node) {
  located_nodes_.insert_value(node->inode, node, 2 * sizeof(cephfs::InodeStore));
}

// A rename is logged, and then changes the dentry and the backtrace, in separate writes. So a search that it
// defeats reads other paths than the next one.
std::optional<Entry> Tree::search_until_stable(InodeNumber inode, bool is_directory, Ancestors hint) {
  std::optional<Paths> previous_paths;
  for (int search_count = 0;; ++search_count) {
    Paths paths;
    std::optional<Entry> entry = search_inode(inode, is_directory, hint, paths);
    if (entry || paths == previous_paths || !views_.has_client_writes()) return entry;
    reader_.invalidate_directory(make_orphan_directory_node(inode)->inode);
    for (const std::vector<cephfs::Backpointer>& path : paths) {
      for (const cephfs::Backpointer& link : path) reader_.invalidate_directory(link.parent);
    }
    // The first search may have used dentries that were cached before the rename.
    if (search_count > 0) previous_paths = std::move(paths);
  }
}

// A depth-first search with its own stack, because the depth of a directory has no limit.
std::optional<Entry> Tree::search_inode(InodeNumber inode, bool is_directory, Ancestors hint,
                                        Paths& read_paths) {
  std::deque<Search> stack{{inode, is_directory, hint}};
  std::map<InodeNumber, NodePtr> located;
  // The (inode, parent) links that were followed since an inode was last located. Stale links form cycles.
  std::set<std::pair<InodeNumber, InodeNumber>> followed_links;
  while (!stack.empty()) {
    Search& search = stack.back();
    const Ancestors path = get_candidate_path(search, read_paths);
    std::optional<Entry> entry;
    if (path.empty()) {
      for (const NodePtr& directory : views_.list_orphan_directories(search.inode)) {
        entry = find_primary(directory, cephfs::format_stray_dentry_name(search.inode), search.inode);
        if (entry) break;
      }
    } else if (const auto parent = located.find(path[0].parent); parent != located.end()) {
      if (parent->second->directory) entry = find_primary(parent->second, path[0].name, search.inode);
    } else if (followed_links.emplace(search.inode, path[0].parent).second) {
      if (const std::optional<Entry> known = find_known_inode(path[0].parent)) {
        located[path[0].parent] = known->node;
      } else {
        stack.push_back({path[0].parent, true, path.subspan(1)});
      }
      continue;
    }

    if (entry) record_location(entry->node);
    if (entry && search.inode == inode) return entry;
    if (entry && located.emplace(search.inode, entry->node).second) followed_links.clear();
    if (entry || path.empty()) {
      stack.pop_back();
    } else {
      search.discard_candidate_path();
    }
  }
  return std::nullopt;
}

std::optional<Entry> Tree::find_known_inode(InodeNumber inode) {
  if (cephfs::is_base_inode(inode)) {
    cephfs::InodeStore store = reader_.read_base_inode(inode);
    return Entry{make_node(nullptr, "", store), std::move(store)};
  }
  const std::optional<NodePtr> node = located_nodes_.find_value(inode);
  return node ? find_primary((*node)->parent, (*node)->name, inode) : std::nullopt;
}

Tree::Ancestors Tree::get_candidate_path(Search& search, Paths& read_paths) {
  if (!search.hint.empty()) return search.hint;
  if (!search.own_paths) {
    search.own_paths = read_backtrace_paths(search.inode, search.is_directory);
    read_paths.insert(read_paths.end(), search.own_paths->begin(), search.own_paths->end());
  }
  return search.own_paths->empty() ? Ancestors() : search.own_paths->back();
}

std::optional<Entry> Tree::find_primary(const NodePtr& directory, std::string_view name, InodeNumber inode) {
  std::optional<cephfs::Dentry> dentry;
  try {
    dentry = reader_.find_dentry(*directory, name);
  } catch (const ErrnoError& error) {
    if (error.code().value() != EIO) throw;
  }
  if (!dentry || !dentry->is_primary() || dentry->store.inode.number != inode) return std::nullopt;
  return Entry{make_node(directory, std::string(name), dentry->store), std::move(dentry->store)};
}

// The newest path is last. Any of a file's copies may be stale: a rename rewrites only that in its own pool.
Tree::Paths Tree::read_backtrace_paths(InodeNumber inode, bool is_directory) {
  Paths paths;
  if (cephfs::is_stray_directory(inode)) {
    paths.emplace_back().push_back({cephfs::get_mdsdir_inode(cephfs::get_inode_rank(inode)),
                                    cephfs::format_stray_directory_name(inode)});
    return paths;
  }
  std::vector<std::string> backtraces = views_.list_other_backtraces(inode);
  for (const store::PoolId pool :
       is_directory ? std::vector{filesystem_.metadata_pool} : filesystem_.data_pools) {
    const store::ObjectId object{pool, "", cephfs::format_object_name(inode, 0)};
    backtraces.push_back(
        store_.read_object({.object = object, .xattrs = true}).xattrs[cephfs::kBacktraceXattr]);
  }
  for (const std::string& encoded : backtraces) {
    try {
      cephfs::Backtrace backtrace = cephfs::decode_backtrace(encoded);
      if (!backtrace.ancestors.empty()) paths.push_back(std::move(backtrace.ancestors));
    } catch (const cephfs::DecodeError&) {
      continue;
    }
  }
  std::stable_sort(paths.begin(), paths.end(),
                   [](const auto& left, const auto& right) { return left[0].version < right[0].version; });
  return paths;
}

}  // namespace nsrebuild::mount
