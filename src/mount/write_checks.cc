#include "mount/write_checks.h"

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

// What also applies to everything below the inode.
void require_unrestricted_inode(const Plan& plan, const cephfs::InodeStore& store) {
  if (plan.get_snapshot_directories().contains(store.inode.number) || may_be_in_snapshot(plan, store))
    throw FenceError("a snapshot may include it, and only an MDS can preserve that snapshot");
  if (!store.inode.fscrypt_auth.empty()) throw FenceError("it is encrypted");
}

}  // namespace

void require_writable_directory(Plan& plan, const Node& directory) {
  for (const Node* node = &directory; node != nullptr; node = node->parent.get())
    require_unrestricted_inode(plan, *node->directory);
  // A stock client could not look up a name that is not normalized as the directory's charmap requires.
  if (cephfs::has_name_encoding(directory.directory->inode))
    throw FenceError("its directory is case-insensitive or normalizes names");
  for (const Node* node = &directory; node != nullptr; node = node->parent.get()) {
    const auto planned = plan.find_directory(node->inode);
    if (planned && (node == &directory || planned->is_rebuilt_or_moved) && plan.is_unpublished(node->inode))
      throw FenceError("it is in a damaged subtree that `nsrebuild publish` has not published");
  }
}

void require_writable_inode(Plan& plan, const Entry& entry) {
  require_unrestricted_inode(plan, entry.store);
  if (entry.node->parent) require_writable_directory(plan, *entry.node->parent);
  if (entry.node->directory) require_writable_directory(plan, *entry.node);
}

}  // namespace nsrebuild::mount
