#include "mount/fence.h"

#include "cephfs/snapshot.h"
#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

// A write would need the snapshot context and a copy of the old inode, and the mount produces neither.
bool may_be_in_snapshot(const Plan& plan, const cephfs::InodeStore& store) {
  if (store.snap_blob.empty() || plan.get_snapshot_directories().empty()) return false;
  try {
    const cephfs::SnapRealm realm = cephfs::decode_snap_realm(store.snap_blob);
    return !realm.past_parent_snapshots.empty() || !realm.past_parents.empty() ||
           (realm.flags & cephfs::kSnapRealmParentIsGlobal) != 0;
  } catch (const cephfs::DecodeError&) {
    return true;
  }
}

bool fences_descendants(Plan& plan, InodeNumber directory) {
  if (plan.get_snapshot_directories().contains(directory)) return true;
  const auto planned = plan.find_directory(directory);
  return planned && planned->is_rebuilt_or_moved && plan.is_unpublished(directory);
}

bool is_directory_fenced(Plan& plan, const Node& directory) {
  // A stock client could not look up a name that is not normalized as the directory's charmap requires.
  if (plan.is_unpublished(directory.inode) || cephfs::has_name_encoding(directory.directory->inode))
    return true;
  bool has_planned_path = false;
  for (const Node* node = &directory; node != nullptr; node = node->parent.get()) {
    const cephfs::InodeStore& store = *node->directory;
    if (may_be_in_snapshot(plan, store) || !store.inode.fscrypt_auth.empty()) return true;
    if (has_planned_path) continue;
    if (fences_descendants(plan, node->inode)) return true;
    // The chain above a planned directory may be its old path, and the fence follows the repaired tree.
    if (const auto planned = plan.find_directory(node->inode)) {
      has_planned_path = true;
      for (const InodeNumber ancestor : planned->ancestors) {
        if (fences_descendants(plan, ancestor)) return true;
      }
    }
  }
  return false;
}

}  // namespace

void require_writable_directory(JobMonitor& monitor, const Node& directory) {
  std::shared_ptr<Plan> plan = monitor.get_plan();
  if (!plan) plan = monitor.read_plan();
  if (!plan || is_directory_fenced(*plan, directory)) throw ErrnoError(EROFS);
}

void require_writable_inode(JobMonitor& monitor, const Entry& entry) {
  if (entry.node->parent) require_writable_directory(monitor, *entry.node->parent);
  if (entry.node->directory) require_writable_directory(monitor, *entry.node);
  if (may_be_in_snapshot(*monitor.get_plan(), entry.store) || !entry.store.inode.fscrypt_auth.empty()) {
    throw ErrnoError(EROFS);
  }
}

}  // namespace nsrebuild::mount
