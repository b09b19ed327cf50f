#include "rules/dentry_builder.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "cephfs/new_snap_realm.h"
#include "cephfs/snapshot.h"
#include "evidence/snapshot_validation.h"

namespace nsrebuild::rules {
namespace {

// Any guess at lost permissions can expose someone's data, so only root gets access.
uint32_t get_default_permissions(uint8_t file_type) {
  return file_type == DT_DIR ? S_IRWXU : file_type == DT_LNK ? ACCESSPERMS : S_IRUSR | S_IWUSR;
}

cephfs::InodeStore make_default_inode(const PutPrimary& change, const Settings& settings) {
  if (change.inode == cephfs::kRootInode) {
    cephfs::InodeStore root = cephfs::make_root_inode(settings.data_pools.front(), {});
    root.inode.mode = S_IFDIR | S_IRWXU;
    return root;
  }
  if (cephfs::is_private_directory(change.inode)) {
    return cephfs::make_system_directory_inode(change.inode, {});
  }
  const uint32_t permissions = get_default_permissions(change.file_type);
  const cephfs::Time time = evidence::make_time(change.file ? change.file->mtime_ns : 0);
  return {cephfs::make_inode(change.inode, cephfs::get_file_type(change.file_type) | permissions, time)};
}

void apply_file_state(const FileState& file, cephfs::InodeStore& store) {
  cephfs::Inode& inode = store.inode;
  if (const cephfs::FileLayout layout = evidence::expand_layout(file.layout); !(layout == inode.layout))
    inode.layout = layout;
  if (file.is_root_only) apply_ownership({0, 0, get_default_permissions(DT_REG)}, inode);
  if (file.symlink_target) store.symlink_target = *file.symlink_target;
  std::vector<int64_t> old_pools;
  absl::c_set_union(inode.old_pools, file.old_pools, std::back_inserter(old_pools));
  inode.old_pools = std::move(old_pools);

  if (const cephfs::Time mtime = evidence::make_time(file.mtime_ns);
      mtime > inode.mtime || file.size != inode.size) {
    inode.mtime = std::max(inode.mtime, mtime);
    inode.ctime = std::max(inode.ctime, mtime);
  }
  // The MDS purges objects up to max_size_ever.
  if (file.size != inode.size || inode.truncate_pending != 0) {
    inode.max_size_ever = std::max({inode.max_size_ever, inode.size, inode.truncate_from, file.size});
  }
  inode.size = file.size;
  // truncate_from stays set until an MDS finishes the truncation: see recovery/truncations.h.
  inode.truncate_pending = 0;
  if (file.truncate_sequence != 0 && inode.is_regular_file()) {
    inode.truncate_seq = file.truncate_sequence;
    // An OSD takes only this pair for "never truncated".
    inode.truncate_size = file.truncate_sequence == 1 ? UINT64_MAX : file.size;
    inode.truncate_from = 0;
    if (file.size > 0 && file.sequence_change != SequenceChange::kKeepsInlineData) {
      inode.inline_version = cephfs::kNoInlineData;
      inode.inline_data.clear();
    }
  }

  inode.rstat.byte_count = static_cast<int64_t>(file.size);
  inode.rstat.file_count = 1;
  inode.rstat.subdirectory_count = inode.rstat.snapshot_count = 0;
  inode.rstat.ctime = std::max(inode.rstat.ctime, inode.ctime);
  inode.accounted_rstat = inode.rstat;
}

void restore_snapshots(const std::vector<cephfs::SnapInfo>& snapshots, cephfs::InodeStore& store) {
  cephfs::SnapRealm realm = store.snap_blob.empty() ? cephfs::make_snap_realm(store.inode)
                                                    : cephfs::decode_snap_realm(store.snap_blob);
  for (const cephfs::SnapInfo& snapshot : snapshots) {
    realm.snapshots[snapshot.id] = snapshot;
    realm.sequence = std::max(realm.sequence, snapshot.id);
    realm.last_created = std::max(realm.last_created, snapshot.id);
  }
  store.snap_blob = cephfs::encode_snap_realm(realm);
}

// See rules/location/reused_numbers.h.
void renumber_inode(InodeNumber new_number, cephfs::InodeStore& store) {
  store.inode.number = new_number;
  for (auto& [last, old_inode] : store.old_inodes) old_inode.inode.number = new_number;
  if (store.snap_blob.empty()) return;
  cephfs::SnapRealm realm = cephfs::decode_snap_realm(store.snap_blob);
  for (auto& [id, snapshot] : realm.snapshots) snapshot.inode = new_number;
  store.snap_blob = cephfs::encode_snap_realm(realm);
}

void apply_version(const OldInodeEdit& version, cephfs::InodeStore& store) {
  cephfs::Inode& inode = store.inode;
  inode.client_ranges.clear();
  inode.stray_prior_path.clear();
  inode.nlink = std::max(inode.nlink, 1);
  if (version.resets_ownership) {
    apply_ownership({0, 0, get_default_permissions(cephfs::get_dentry_type(inode.mode))}, inode);
    store.xattrs.clear();
    if (version.file && version.file->mtime_ns != 0) inode.mtime = inode.ctime = {};
  }
  if (version.file) apply_file_state(*version.file, store);
}

// Returns the attributes that snapshot `id` reads through the head inode.
cephfs::InodeStore get_snapshot_attributes(const cephfs::InodeStore& store, SnapId id) {
  const auto old_inode = store.old_inodes.lower_bound(id);
  if (old_inode == store.old_inodes.end() || old_inode->second.first > id)
    return {.inode = store.inode, .xattrs = store.xattrs};
  return {.inode = old_inode->second.inode, .xattrs = old_inode->second.xattrs};
}

// Makes `first` the start of the old_inode that contains it, if there is one.
void split_old_inode(SnapId first, cephfs::InodeStore& store) {
  const auto old_inode = store.old_inodes.lower_bound(first);
  if (old_inode == store.old_inodes.end() || old_inode->second.first >= first) return;
  store.old_inodes[first - 1] = old_inode->second;
  old_inode->second.first = first;
}

// Copies the attributes in `dentry` for the snapshots that must not see the change that follows.
void copy_old_inodes(const SnapshotEdit& edit, cephfs::Dentry& dentry) {
  cephfs::InodeStore& store = dentry.store;
  for (const OldInodeEdit& version : edit.old_inodes) {
    split_old_inode(version.range.first, store);
    split_old_inode(version.range.last + 1, store);
    cephfs::InodeStore copy = get_snapshot_attributes(store, version.range.first);
    apply_version(version, copy);
    store.old_inodes[version.range.last] = {version.range.first, std::move(copy.inode),
                                            std::move(copy.xattrs)};
  }
  if (edit.oldest_snap_id < store.oldest_snap) {
    store.oldest_snap = edit.oldest_snap_id;
    store.omitted_field_count = 0;
  }
  if (edit.first != 0) dentry.first = edit.first;
}

// Gives an old_inode to the snapshots in `range` that follow the last old_inode.
void preserve_snapshot_attributes(SnapRange range, cephfs::Dentry& dentry) {
  const cephfs::InodeStore& store = dentry.store;
  if (!store.old_inodes.empty()) range.first = std::max(range.first, store.old_inodes.rbegin()->first + 1);
  if (range.first <= range.last)
    copy_old_inodes({.old_inodes = {{range}}, .oldest_snap_id = range.first}, dentry);
}

void update_snap_realm(const SnapshotEdit& edit, cephfs::InodeStore& store) {
  if (!edit.realm_snap_ids && edit.removed_snapshots.empty()) return;
  cephfs::SnapRealm realm = store.snap_blob.empty() ? cephfs::make_snap_realm(store.inode, edit.last_snap_id)
                                                    : cephfs::decode_snap_realm(store.snap_blob);
  for (const SnapId id : edit.removed_snapshots) realm.snapshots.erase(id);
  realm.sequence = std::max(realm.sequence, edit.last_snap_id);
  if (edit.realm_snap_ids) {
    for (const SnapId id : *edit.realm_snap_ids) {
      if (!realm.snapshots.contains(id)) realm.past_parent_snapshots.insert(id);
    }
    realm.current_parent_since = edit.last_snap_id + 1;
    if (edit.joins_global_realm) realm.flags |= cephfs::kSnapRealmParentIsGlobal;
    // In a global realm, this field holds the current_parent_since that applies after the last unlink.
    if ((realm.flags & cephfs::kSnapRealmParentIsGlobal) != 0)
      realm.last_destroyed = realm.current_parent_since;
  }
  store.snap_blob = cephfs::encode_snap_realm(realm);
}

}  // namespace

cephfs::Inode& separate_old_inode(SnapRange range, cephfs::Dentry& dentry) {
  copy_old_inodes({.old_inodes = {{range}}}, dentry);
  return dentry.store.old_inodes.at(range.last).inode;
}

cephfs::Dentry build_primary_dentry(const PutPrimary& change, std::optional<cephfs::Dentry> source,
                                    const Settings& settings) {
  cephfs::Dentry dentry =
      source ? std::move(*source)
             : cephfs::make_primary_dentry(make_default_inode(change, settings), change.first);
  if (dentry.first >= evidence::kSnapIdLimit) dentry.first = change.first;
  if (change.is_renamed) dentry.alternate_name.clear();
  if (!source) dentry.store.inode.nlink = change.link_count;
  evidence::repair_snapshot_fields(dentry.store);
  if (change.snapshots) copy_old_inodes(*change.snapshots, dentry);

  cephfs::Inode& inode = dentry.store.inode;
  if (inode.number != change.inode) renumber_inode(change.inode, dentry.store);
  inode.version = change.version;
  inode.nlink = change.link_count;
  if (change.link_count > 0) inode.stray_prior_path.clear();
  inode.client_ranges.clear();  // Recovery ends every client session.
  if (change.file) {
    apply_file_state(*change.file, dentry.store);
    if (change.file->sequence_change == SequenceChange::kSchedulesTruncation)
      inode.truncate_from = inode.size + 1;
  } else {
    inode.dir_hash = change.dir_hash;
    if (change.directory_layout) inode.layout = evidence::expand_layout(*change.directory_layout);
    if (!change.restored_snapshots.empty()) restore_snapshots(change.restored_snapshots, dentry.store);
  }
  if (change.snapshots) update_snap_realm(*change.snapshots, dentry.store);
  return dentry;
}

cephfs::Dentry build_snapshot_dentry(const SnapshotCopy& copy, std::optional<cephfs::Dentry> source,
                                     const Settings& settings) {
  cephfs::Dentry dentry = cephfs::make_remote_dentry(copy.inode, copy.file_type, copy.version.range.first);
  if (!copy.is_remote) {
    cephfs::InodeStore store =
        source ? std::move(source->store)
               : make_default_inode(
                     {.inode = copy.inode, .file_type = copy.file_type, .file = copy.version.file}, settings);
    if (copy.is_inferred && !copy.version.file)
      store.inode = get_snapshot_attributes(store, copy.version.range.first).inode;
    // Only the head inode has a realm and old_inodes.
    store.snap_blob.clear();
    store.old_inodes.clear();
    store.inode.number = copy.inode;
    apply_version(copy.version, store);
    dentry = cephfs::make_primary_dentry(std::move(store), dentry.first);
  }
  if (source && !copy.is_renamed) dentry.alternate_name = std::move(source->alternate_name);
  return dentry;
}

cephfs::Dentry build_remote_dentry(const PutRemote& change, cephfs::Dentry source) {
  source.remote_type = change.file_type;
  if (change.resets_first) source.first = cephfs::kFirstSnapId;
  return source;
}

void set_alternate_name(std::string alternate_name, cephfs::Dentry& dentry) {
  dentry.alternate_name = std::move(alternate_name);
  if (dentry.alternate_name.empty() || (!dentry.has_legacy_marker && dentry.envelope.version >= 2)) return;
  dentry.has_legacy_marker = false;
  dentry.envelope = cephfs::Dentry{}.envelope;
}

void apply_ownership(const evidence::Ownership& ownership, cephfs::Inode& inode) {
  inode.uid = ownership.uid;
  inode.gid = ownership.gid;
  if (!inode.is_symlink()) inode.mode = (inode.mode & S_IFMT) | ownership.permissions;
}

void apply_inferred_ownership(const evidence::Ownership& ownership, SnapId last_snap_id,
                              cephfs::Dentry& dentry) {
  // Remote snapshot dentries read the head attributes too, and precede `first`.
  preserve_snapshot_attributes({std::min(dentry.first, dentry.store.oldest_snap), last_snap_id}, dentry);
  apply_ownership(ownership, dentry.store.inode);
}

void set_statistics(const evidence::Usage& usage, cephfs::FragStat& fragstat, cephfs::NestStat& rstat) {
  fragstat.file_count = usage.entry_files;
  fragstat.subdirectory_count = usage.entry_directories;
  rstat.byte_count = usage.bytes;
  rstat.file_count = usage.files;
  rstat.subdirectory_count = usage.directories;
  rstat.snapshot_count = usage.snapshots;
  rstat.ctime = std::max(rstat.ctime, cephfs::Time{usage.ctime_ceiling, 0});
}

void apply_statistics(const UpdateStatistics& change, cephfs::Dentry& dentry) {
  cephfs::InodeStore& store = dentry.store;
  cephfs::Inode& inode = store.inode;
  const bool changes_mtime = change.newest_fragment_mtime > inode.dirstat.mtime;
  const bool has_recorded_times = inode.ctime != cephfs::Time{};
  const SnapRange snapshots{dentry.first, change.last_snap_id};
  if (has_recorded_times && changes_mtime) preserve_snapshot_attributes(snapshots, dentry);
  store.frag_tree = change.frag_tree;
  set_statistics(change.usage, inode.dirstat, inode.rstat);
  inode.accounted_rstat = inode.rstat;
  // The MDS stores an old_inode whenever it gathers statistics. The journal event of a later rename lacks the
  // one that the rename makes, so without a stored one, the snapshots follow the head after a failover.
  if (has_recorded_times && !changes_mtime) preserve_snapshot_attributes(snapshots, dentry);
  if (!has_recorded_times) {
    const bool has_mtime = change.newest_fragment_mtime != cephfs::Time{};
    inode.ctime = inode.mtime = inode.atime = inode.btime =
        has_mtime ? change.newest_fragment_mtime : inode.rstat.ctime;
  }
  // The MDS does the same when it gathers the fragments' statistics.
  if (changes_mtime) inode.ctime = inode.mtime = inode.dirstat.mtime = change.newest_fragment_mtime;
  // The MDS copies an inode only for the snapshots from `first` on. A remote snapshot dentry of an earlier
  // one would show the owner and mode that a rebuilt directory gets later.
  if (!has_recorded_times) preserve_snapshot_attributes({store.oldest_snap, dentry.first - 1}, dentry);
}

}  // namespace nsrebuild::rules
