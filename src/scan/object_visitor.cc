#include "scan/object_visitor.h"

#include "evidence/plausibility.h"

namespace nsrebuild::scan {
namespace {

ClassifiedObject classify_metadata_object(std::string_view name) {
  if (const auto id = cephfs::parse_object_name(name)) {
    if (cephfs::is_log_inode(id->inode)) return {ObjectKind::kLog, *id};
    const ClassifiedObject dirfrag{ObjectKind::kDirfrag, *id};
    const bool is_dirfrag = evidence::is_tree_inode(id->inode) && id->index <= UINT32_MAX &&
                            dirfrag.get_dirfrag().frag.is_valid();
    return is_dirfrag ? dirfrag : ClassifiedObject{};
  }
  if (const auto inode = cephfs::parse_base_inode_object_name(name)) {
    if (evidence::is_tree_root(*inode)) return {ObjectKind::kBaseInode, {*inode, 0}};
  }
  return {name.starts_with("mds") ? ObjectKind::kTable : ObjectKind::kUnrecognized};
}

}  // namespace

ClassifiedObject classify_object(bool is_metadata_pool, std::string_view rados_namespace,
                                 std::string_view name) {
  if (is_metadata_pool) return rados_namespace.empty() ? classify_metadata_object(name) : ClassifiedObject{};
  const auto id = cephfs::parse_object_name(name);
  if (!id || !cephfs::is_regular_inode(id->inode)) return {};
  return {id->index == 0 ? ObjectKind::kFirstDataObject : ObjectKind::kLaterDataObject, *id};
}

}  // namespace nsrebuild::scan
