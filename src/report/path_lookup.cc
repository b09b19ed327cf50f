#include "report/path_lookup.h"

#include <filesystem>

#include "cephfs/dirfrag.h"
#include "planner/plan_overlay.h"

namespace nsrebuild::report {
namespace {

std::optional<cephfs::Dentry> read_child(store::ObjectReader& reader, store::PoolId metadata_pool,
                                         const cephfs::InodeStore& directory, const std::string& name) {
  const cephfs::Frag leaf =
      directory.frag_tree.find_leaf(cephfs::hash_dentry_name(directory.inode.dir_hash, name));
  const store::ReadResult result = reader.read_object(
      {.object = {metadata_pool, "", cephfs::format_object_name(directory.inode.number, leaf.value)},
       .omap_keys = {cephfs::format_dentry_key(name)}});
  return result.omap.empty() ? std::nullopt
                             : std::optional(cephfs::decode_dentry(result.omap.front().second));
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
