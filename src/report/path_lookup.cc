#include "report/path_lookup.h"

#include <filesystem>
#include <set>

#include "cephfs/backtrace.h"
#include "cephfs/dirfrag.h"
#include "planner/plan_overlay.h"

namespace nsrebuild::report {
namespace {

std::optional<cephfs::Dentry> read_dentry(store::ObjectReader& reader, store::PoolId metadata_pool,
                                          cephfs::InodeNumber directory,
                                          const std::vector<cephfs::Frag>& frags, const std::string& name) {
  std::vector<store::ReadRequest> requests;
  requests.reserve(frags.size());
  for (const cephfs::Frag frag : frags) {
    requests.push_back({.object = {metadata_pool, "", cephfs::format_object_name(directory, frag.value)},
                        .omap_keys = {cephfs::format_dentry_key(name)}});
  }
  for (const store::ReadResult& result : reader.read_batch(requests)) {
    if (!result.omap.empty()) return cephfs::decode_dentry(result.omap.front().second);
  }
  return std::nullopt;
}

// After reopening, an MDS may have split or merged the directory, so the plan's fragtree names other objects.
std::optional<cephfs::Dentry> read_child(store::ObjectReader& reader, store::PoolId metadata_pool,
                                         const cephfs::InodeStore& directory, const std::string& name) {
  const uint32_t hash = cephfs::hash_dentry_name(directory.inode.dir_hash, name);
  const cephfs::InodeNumber inode = directory.inode.number;
  if (auto dentry = read_dentry(reader, metadata_pool, inode, {directory.frag_tree.find_leaf(hash)}, name))
    return dentry;
  std::vector<cephfs::Frag> frags;
  for (uint32_t bits = 0; bits <= cephfs::kFragHashBits; ++bits) {
    cephfs::Frag& frag = frags.emplace_back(cephfs::Frag{bits << cephfs::kFragHashBits});
    frag.value |= hash & frag.get_mask();
  }
  return read_dentry(reader, metadata_pool, inode, frags, name);
}

// Returns nullopt if the backtrace of `inode` in `pool` is absent or corrupt.
std::optional<cephfs::Backpointer> read_backpointer(store::ObjectReader& reader, store::PoolId pool,
                                                    cephfs::InodeNumber inode) {
  store::ReadResult result =
      reader.read_object({.object = {pool, "", cephfs::format_object_name(inode, 0)}, .xattrs = true});
  try {
    const cephfs::Backtrace backtrace = cephfs::decode_backtrace(result.xattrs[cephfs::kBacktraceXattr]);
    return backtrace.ancestors.empty() ? std::nullopt : std::optional(backtrace.ancestors.front());
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

// A directory's rename does not update its descendants' backtraces, so each ancestor's own one is read.
std::optional<std::string> trace_path(store::ObjectReader& reader, store::PoolId metadata_pool,
                                      std::optional<cephfs::Backpointer> link) {
  std::string path;
  std::set<cephfs::InodeNumber> visited_inodes;
  while (link && visited_inodes.insert(link->parent).second) {
    path.insert(0, "/" + link->name);
    if (link->parent == cephfs::kRootInode) return path;
    link = read_backpointer(reader, metadata_pool, link->parent);
  }
  return std::nullopt;
}

}  // namespace

std::optional<cephfs::InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                   store::PoolId metadata_pool, std::string_view path,
                                                   TreeVersion version) {
  planner::PlanOverlay tree(
      plan, reader,
      version == TreeVersion::kRepaired ? &plan::ValueChange::planned : &plan::ValueChange::prior);
  const store::ObjectId root{metadata_pool, "", cephfs::format_base_inode_object_name(cephfs::kRootInode)};
  try {
    std::optional<cephfs::Dentry> dentry = cephfs::make_primary_dentry(
        cephfs::decode_base_inode(tree.read_object({root, store::ByteRange{}}).data));
    for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
      if (!dentry || !dentry->is_primary() || !dentry->store.inode.is_directory()) return std::nullopt;
      dentry = read_child(tree, metadata_pool, dentry->store, name);
    }
    return dentry ? std::optional(dentry->get_inode_number()) : std::nullopt;
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

std::optional<InodeLocation> find_inode_location(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                 const evidence::Settings& settings,
                                                 cephfs::InodeNumber inode, bool is_directory) {
  planner::PlanOverlay tree(plan, reader, &plan::ValueChange::planned);
  for (const store::PoolId pool : is_directory ? std::vector{settings.metadata_pool} : settings.data_pools) {
    const std::optional<cephfs::Backpointer> link = read_backpointer(tree, pool, inode);
    if (!link) continue;
    const std::optional<std::string> path = trace_path(tree, settings.metadata_pool, link);
    if (path && find_path_inode(plan, reader, settings.metadata_pool, *path, TreeVersion::kRepaired) == inode)
      return InodeLocation{link->parent, *path};
  }
  return std::nullopt;
}

cephfs::InodeNumber find_backtrace_parent(engine::DatasetReader& plan, store::ObjectReader& reader,
                                          store::PoolId pool, cephfs::InodeNumber inode) {
  planner::PlanOverlay tree(plan, reader, &plan::ValueChange::planned);
  return read_backpointer(tree, pool, inode).value_or(cephfs::Backpointer{}).parent;
}

}  // namespace nsrebuild::report
