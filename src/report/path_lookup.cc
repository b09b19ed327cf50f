#include "report/path_lookup.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "cephfs/backtrace.h"
#include "cephfs/dirfrag.h"
#include "planner/dirfrag_reader.h"
#include "planner/plan_overlay.h"

namespace nsrebuild::report {
namespace {

using cephfs::InodeNumber;

// What a walk needs of a dentry.
struct PathEntry {
  InodeNumber inode = 0;
  bool is_directory = false;
  uint8_t dir_hash = 0;
  cephfs::FragTree frag_tree;
};

// Returns nullopt if the bytes that `decode` reads are corrupt.
std::optional<PathEntry> decode_entry(const std::function<cephfs::Dentry()>& decode) {
  try {
    cephfs::Dentry dentry = decode();
    return PathEntry{dentry.get_inode_number(), dentry.is_primary() && dentry.store.inode.is_directory(),
                     dentry.store.inode.dir_hash, std::move(dentry.store.frag_tree)};
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

struct PathWalk {
  std::vector<std::string> names;
  std::optional<PathEntry> entry;  // Of the names so far, or nullopt if one of them does not exist.
};

// After reopening, an MDS may have split or merged the directory, so the plan's fragtree names other objects.
std::vector<cephfs::Frag> list_name_frags(const PathEntry& directory, std::string_view name,
                                          bool uses_frag_tree) {
  const uint32_t hash = cephfs::hash_dentry_name(directory.dir_hash, name);
  if (uses_frag_tree) return {directory.frag_tree.find_leaf(hash)};
  std::vector<cephfs::Frag> frags;
  for (uint32_t bits = 0; bits <= cephfs::kFragHashBits; ++bits) {
    cephfs::Frag& frag = frags.emplace_back(cephfs::Frag{bits << cephfs::kFragHashBits});
    frag.value |= hash & frag.get_mask();
  }
  return frags;
}

// Advances each of `walks` by its name at `depth`, with one read per dirfrag. Returns those that lack it.
std::vector<PathWalk*> advance_walks(store::ObjectReader& reader, store::PoolId metadata_pool,
                                     std::vector<PathWalk*> walks, size_t depth, bool uses_frag_tree) {
  const auto list_objects = [&](const PathWalk& walk) {
    std::vector<store::ObjectId> objects;
    for (const cephfs::Frag frag : list_name_frags(*walk.entry, walk.names[depth], uses_frag_tree))
      objects.push_back(planner::get_dirfrag_object(metadata_pool, {walk.entry->inode, frag}));
    return objects;
  };
  planner::ReadBatch reads;
  for (const PathWalk* walk : walks) {
    for (const store::ObjectId& object : list_objects(*walk))
      reads.get_request(object).omap_keys.push_back(cephfs::format_dentry_key(walk->names[depth]));
  }
  reads.execute(reader);
  std::erase_if(walks, [&](PathWalk* walk) {
    return std::ranges::any_of(list_objects(*walk), [&](const store::ObjectId& object) {
      const std::string* value =
          planner::find_omap_value(reads.get_result(object), cephfs::format_dentry_key(walk->names[depth]));
      if (value != nullptr) walk->entry = decode_entry([&] { return cephfs::decode_dentry(*value); });
      return value != nullptr;
    });
  });
  return walks;
}

using Backpointers = std::map<InodeNumber, std::optional<cephfs::Backpointer>>;

// A result is nullopt if the backtrace of that inode in `pool` is absent or corrupt.
Backpointers read_backpointers(store::ObjectReader& reader, store::PoolId pool,
                               const std::set<InodeNumber>& inodes) {
  std::vector<store::ReadRequest> requests;
  requests.reserve(inodes.size());
  for (const InodeNumber inode : inodes)
    requests.push_back({.object = {pool, "", cephfs::format_object_name(inode, 0)}, .xattrs = true});
  std::vector<store::ReadResult> results = reader.read_batch(requests);
  Backpointers links;
  auto result = results.begin();
  for (const InodeNumber inode : inodes) {
    std::optional<cephfs::Backpointer>& link = links[inode];
    try {
      const cephfs::Backtrace backtrace =
          cephfs::decode_backtrace((result++)->xattrs[cephfs::kBacktraceXattr]);
      if (!backtrace.ancestors.empty()) link = backtrace.ancestors.front();
    } catch (const cephfs::DecodeError&) {
      link.reset();
    }
  }
  return links;
}

// A directory's rename does not update its descendants' backtraces, so each ancestor's own one is read.
Backpointers read_ancestor_backpointers(store::ObjectReader& reader, store::PoolId metadata_pool,
                                        Backpointers links) {
  Backpointers ancestors{{cephfs::kRootInode, std::nullopt}};
  while (!links.empty()) {
    std::set<InodeNumber> parents;
    for (const auto& [inode, link] : links) {
      if (link && !ancestors.contains(link->parent)) parents.insert(link->parent);
    }
    links = read_backpointers(reader, metadata_pool, parents);
    ancestors.insert(links.begin(), links.end());
  }
  return ancestors;
}

std::optional<std::string> trace_path(const Backpointers& ancestors,
                                      std::optional<cephfs::Backpointer> link) {
  std::string path;
  std::set<InodeNumber> visited_inodes;
  while (link && visited_inodes.insert(link->parent).second) {
    path.insert(0, "/" + link->name);
    if (link->parent == cephfs::kRootInode) return path;
    link = ancestors.at(link->parent);
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::optional<InodeNumber>> look_up_paths(engine::DatasetReader& plan,
                                                      store::ObjectReader& reader,
                                                      store::PoolId metadata_pool,
                                                      std::span<const std::string> paths,
                                                      TreeVersion version) {
  if (paths.empty()) return {};
  planner::PlanOverlay tree(
      plan, reader,
      version == TreeVersion::kRepaired ? &plan::ValueChange::planned : &plan::ValueChange::prior);
  const store::ObjectId root_object{metadata_pool, "",
                                    cephfs::format_base_inode_object_name(cephfs::kRootInode)};
  const std::optional<PathEntry> root = decode_entry([&] {
    return cephfs::make_primary_dentry(
        cephfs::decode_base_inode(tree.read_object({root_object, store::ByteRange{}}).data));
  });
  std::vector<PathWalk> walks(paths.size(), {.entry = root});
  std::vector<PathWalk*> active_walks;
  for (size_t index = 0; index < paths.size(); ++index) {
    for (const std::filesystem::path& name : std::filesystem::path(paths[index]).relative_path())
      walks[index].names.push_back(name);
    active_walks.push_back(&walks[index]);
  }
  for (size_t depth = 0; !active_walks.empty(); ++depth) {
    std::erase_if(active_walks, [&](PathWalk* walk) {
      if (depth == walk->names.size()) return true;
      if (walk->entry && !walk->entry->is_directory) walk->entry.reset();
      return !walk->entry;
    });
    std::vector<PathWalk*> missed_walks = active_walks;
    for (const bool uses_frag_tree : {true, false})
      missed_walks = advance_walks(tree, metadata_pool, std::move(missed_walks), depth, uses_frag_tree);
    for (PathWalk* walk : missed_walks) walk->entry.reset();
  }
  std::vector<std::optional<InodeNumber>> inodes;
  inodes.reserve(walks.size());
  for (const PathWalk& walk : walks)
    inodes.push_back(walk.entry ? std::optional(walk.entry->inode) : std::nullopt);
  return inodes;
}

std::optional<InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                           store::PoolId metadata_pool, std::string_view path,
                                           TreeVersion version) {
  return look_up_paths(plan, reader, metadata_pool, std::array{std::string(path)}, version).front();
}

InodeLocations find_inode_locations(engine::DatasetReader& plan, store::ObjectReader& reader,
                                    const evidence::Settings& settings, std::set<InodeNumber> inodes,
                                    bool are_directories, std::set<InodeNumber>* unconfirmed_inodes) {
  planner::PlanOverlay tree(plan, reader, &plan::ValueChange::planned);
  InodeLocations locations;
  for (const store::PoolId pool :
       are_directories ? std::vector{settings.metadata_pool} : settings.data_pools) {
    const Backpointers links = read_backpointers(tree, pool, inodes);
    const Backpointers ancestors = read_ancestor_backpointers(tree, settings.metadata_pool, links);
    std::vector<InodeNumber> traced_inodes;
    std::vector<std::string> paths;
    for (const auto& [inode, link] : links) {
      if (unconfirmed_inodes != nullptr && link && !cephfs::is_stray_directory(link->parent))
        unconfirmed_inodes->insert(inode);
      if (std::optional<std::string> path = trace_path(ancestors, link)) {
        traced_inodes.push_back(inode);
        paths.push_back(std::move(*path));
      }
    }
    const auto path_inodes =
        look_up_paths(plan, reader, settings.metadata_pool, paths, TreeVersion::kRepaired);
    for (size_t index = 0; index < paths.size(); ++index) {
      const InodeNumber inode = traced_inodes[index];
      if (path_inodes[index] != inode) continue;
      locations[inode] = {links.at(inode)->parent, std::move(paths[index])};
      inodes.erase(inode);
      if (unconfirmed_inodes != nullptr) unconfirmed_inodes->erase(inode);
    }
  }
  return locations;
}

std::optional<InodeLocation> find_inode_location(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                 const evidence::Settings& settings, InodeNumber inode,
                                                 bool is_directory) {
  InodeLocations locations = find_inode_locations(plan, reader, settings, {inode}, is_directory);
  return locations.empty() ? std::nullopt : std::optional(std::move(locations.begin()->second));
}

InodeNumber find_backtrace_parent(engine::DatasetReader& plan, store::ObjectReader& reader,
                                  store::PoolId pool, InodeNumber inode) {
  planner::PlanOverlay tree(plan, reader, &plan::ValueChange::planned);
  return read_backpointers(tree, pool, {inode}).at(inode).value_or(cephfs::Backpointer{}).parent;
}

}  // namespace nsrebuild::report
