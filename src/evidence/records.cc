#include "evidence/records.h"

namespace nsrebuild::evidence {

FragmentSummary::Fnode summarize_fnode(const cephfs::Fnode& fnode) {
  return {fnode.version, fnode.fragstat, fnode.accounted_fragstat, fnode.rstat, fnode.accounted_rstat};
}

SnapshotReference make_snapshot_reference(InodeNumber parent, std::string_view name, SnapId last,
                                          const cephfs::Dentry& dentry) {
  const cephfs::Inode& inode = dentry.store.inode;
  const uint64_t data_size = dentry.is_primary() ? get_data_size(inode) : 0;
  return {parent,
          std::string(name),
          {dentry.first, last},
          dentry.remote_type,
          data_size,
          data_size > 0 ? compact_layout(inode.layout) : CompactLayout{}};
}

}  // namespace nsrebuild::evidence
