#include "report/path_lookup.h"

#include <filesystem>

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

}  // namespace

std::optional<cephfs::InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                   store::PoolId metadata_pool, std::string_view path,
                                                   TreeVersion version) {
  planner::PlanOverlay tree(
      plan, reader,
      version == TreeVersion::kRepaired ? &planner::ValueChange::planned : &planner::ValueChange::prior);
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

}  // namespace nsrebuild::report
