#include "evidence/snapshot_validation.h"

#include "evidence/records.h"

namespace nsrebuild::evidence {
namespace {

bool is_valid_id(SnapId id) { return id >= cephfs::kFirstSnapId && id < kSnapIdLimit; }

// A snapshot's id is stored twice. If the two differ, a vacant one that the realm has reached counts.
void repair_snapshot_ids(cephfs::SnapRealm& realm) {
  const auto is_consistent = [](const auto& entry) {
    return entry.first == entry.second.id && is_valid_id(entry.first);
  };
  const std::map<SnapId, cephfs::SnapInfo> stored = realm.snapshots;
  std::erase_if(realm.snapshots, std::not_fn(is_consistent));
  for (const auto& entry : stored) {
    if (is_consistent(entry)) continue;
    for (const SnapId id : {entry.first, entry.second.id}) {
      if (!is_valid_id(id) || id > realm.sequence || !realm.snapshots.emplace(id, entry.second).second)
        continue;
      realm.snapshots.at(id).id = id;
      break;
    }
  }
}

bool has_valid_range(SnapId last, const cephfs::OldInode& old_inode) {
  return old_inode.first <= last && last < kSnapIdLimit;
}

// A directory has no hard links, and its old_inodes share the head's dirfrags.
bool has_valid_attributes(const cephfs::Inode& old_inode, const cephfs::Inode& head) {
  return old_inode.number == head.number && (old_inode.mode & S_IFMT) == (head.mode & S_IFMT) &&
         (!head.is_directory() ||
          (old_inode.nlink >= 0 && old_inode.nlink <= 1 && cephfs::is_valid_dir_hash(old_inode.dir_hash)));
}

void repair_old_inodes(cephfs::InodeStore& store) {
  const cephfs::Inode& head = store.inode;
  std::map<SnapId, cephfs::OldInode> repaired;
  for (auto& [last, old_inode] : store.old_inodes) {
    if (cephfs::Inode& inode = old_inode.inode; !has_valid_attributes(inode, head)) {
      inode.number = head.number;
      inode.mode = (head.mode & S_IFMT) | (inode.mode & ALLPERMS);
      inode.dir_hash = head.dir_hash;
      if (head.is_directory()) inode.nlink = 1;
    }
    // Of an invalid range, the lower bound remains. The valid ranges come first, and keep their keys.
    const SnapId new_last = last < kSnapIdLimit ? last : old_inode.first;
    old_inode.first = std::min(old_inode.first, new_last);
    if (new_last < kSnapIdLimit) repaired.emplace(new_last, std::move(old_inode));
  }
  store.old_inodes = std::move(repaired);
}

}  // namespace

bool repair_snap_realm(InodeNumber inode, cephfs::SnapRealm& realm) {
  const cephfs::SnapRealm stored = realm;
  for (SnapId* id : {&realm.created, &realm.last_created, &realm.last_destroyed}) {
    if (*id >= kSnapIdLimit) *id = 0;
  }
  if (realm.sequence >= kSnapIdLimit)
    realm.sequence = std::max({SnapId{1}, realm.created, realm.last_created});
  if (realm.current_parent_since >= kSnapIdLimit) realm.current_parent_since = 1;
  std::erase_if(realm.past_parent_snapshots, [](SnapId id) { return id >= kSnapIdLimit; });
  repair_snapshot_ids(realm);
  for (auto& [id, snapshot] : realm.snapshots) {
    snapshot.inode = inode;
    realm.sequence = std::max(realm.sequence, id);
  }
  return realm != stored;
}

bool has_invalid_old_inode(const cephfs::InodeStore& store) {
  return !absl::c_all_of(store.old_inodes, [&](const auto& entry) {
    return has_valid_range(entry.first, entry.second) &&
           has_valid_attributes(entry.second.inode, store.inode);
  });
}

void repair_snapshot_fields(cephfs::InodeStore& store) {
  if (has_invalid_old_inode(store)) repair_old_inodes(store);
  if (store.snap_blob.empty()) return;
  cephfs::SnapRealm realm = cephfs::decode_snap_realm(store.snap_blob);
  if (repair_snap_realm(store.inode.number, realm)) store.snap_blob = cephfs::encode_snap_realm(realm);
}

}  // namespace nsrebuild::evidence
