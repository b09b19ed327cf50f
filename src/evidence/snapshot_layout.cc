#include "evidence/snapshot_layout.h"

namespace nsrebuild::evidence {

std::optional<CloneBacktrace> make_snapshot_layout_record(SnapId last, const cephfs::Dentry& dentry) {
  const cephfs::Inode& inode = dentry.store.inode;
  if (!dentry.is_primary() || !inode.is_regular_file()) return std::nullopt;
  CompactLayout layout = compact_layout(inode.layout);
  if (!layout.custom) return std::nullopt;
  return CloneBacktrace{.range = {dentry.first, last}, .version = inode.version, .layout = std::move(layout)};
}

std::optional<cephfs::FileLayout> find_snapshot_layout(const InodeEvidence& evidence) {
  const CloneBacktrace* newest = nullptr;
  for (const CloneBacktrace& record : evidence.clone_backtraces) {
    if (record.layout && (newest == nullptr || record.version > newest->version)) newest = &record;
  }
  return newest != nullptr ? std::optional(expand_layout(*newest->layout)) : std::nullopt;
}

}  // namespace nsrebuild::evidence
