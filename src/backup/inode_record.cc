#include "backup/inode_record.h"

#include <fmt/format.h>

#include "cephfs/snapshot.h"
#include "evidence/plausibility.h"

namespace nsrebuild::backup {
namespace {

constexpr uint8_t kDistributedPinFlag = 1;
constexpr uint32_t kSubvolumeRealmFlag = 2;

bool is_subvolume(const cephfs::InodeStore& store) {
  uint32_t flags = 0;
  if (!store.snap_blob.empty())
    evidence::try_decode([&] { flags = cephfs::decode_snap_realm(store.snap_blob).flags; });
  return (flags & kSubvolumeRealmFlag) != 0;
}

void add_virtual_xattrs(const cephfs::InodeStore& directory, cephfs::XattrMap& xattrs) {
  const cephfs::Inode& inode = directory.inode;
  const auto add_xattr = [&](bool is_set, const char* name, auto value) {
    if (is_set) xattrs[name] = fmt::format("{}", value);
  };
  add_xattr(inode.quota.max_bytes > 0, "ceph.quota.max_bytes", inode.quota.max_bytes);
  add_xattr(inode.quota.max_files > 0, "ceph.quota.max_files", inode.quota.max_files);
  add_xattr(inode.export_pin >= 0, "ceph.dir.pin", inode.export_pin);
  add_xattr(inode.export_random_pin > 0, "ceph.dir.pin.random", inode.export_random_pin);
  add_xattr((inode.flags & kDistributedPinFlag) != 0, "ceph.dir.pin.distributed", 1);
  add_xattr(is_subvolume(directory), "ceph.dir.subvolume", 1);
  if (inode.layout.pool >= 0)
    xattrs["ceph.dir.layout"] = format_layout(inode.layout, std::to_string(inode.layout.pool));
}

}  // namespace

std::string format_layout(const cephfs::FileLayout& layout, std::string_view pool) {
  return fmt::format("stripe_unit={} stripe_count={} object_size={} pool={}{}", layout.stripe_unit,
                     layout.stripe_count, layout.object_size, pool,
                     layout.pool_namespace.empty() ? "" : " pool_namespace=" + layout.pool_namespace);
}

InodeRecord make_inode_record(DentryName location, const cephfs::Dentry& dentry) {
  const cephfs::InodeStore& store = dentry.store;
  const cephfs::Inode& inode = store.inode;
  InodeRecord record{.mode = inode.mode,
                     .uid = inode.uid,
                     .gid = inode.gid,
                     .device = inode.rdev,
                     .size = inode.is_regular_file() ? inode.size : 0,
                     .mtime = inode.mtime,
                     .btime = inode.btime,
                     .symlink_target = store.symlink_target,
                     .xattrs = store.xattrs,
                     .has_encoded_name = !dentry.alternate_name.empty() || cephfs::has_name_encoding(inode)};
  if (location.parent != 0 && !cephfs::is_private_directory(location.parent))
    record.names.push_back(std::move(location));
  if (inode.is_directory()) add_virtual_xattrs(store, record.xattrs);
  return record;
}

}  // namespace nsrebuild::backup
