#include "merge/dentry_builder.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "cephfs/snapshot.h"

namespace nsrebuild::merge {
namespace {

// Any guess at lost permissions can expose someone's data, so only root gets access.
cephfs::InodeStore make_default_inode(const PutPrimary& change, const Settings& settings) {
  if (change.inode == cephfs::kRootInode) {
    cephfs::InodeStore root = cephfs::make_root_inode(settings.data_pools.front(), {});
    root.inode.mode = S_IFDIR | S_IRWXU;
    return root;
  }
  if (cephfs::is_private_directory(change.inode)) {
    return cephfs::make_system_directory_inode(change.inode, {});
  }
  const uint32_t permissions = change.file_type == DT_DIR   ? S_IRWXU
                               : change.file_type == DT_LNK ? ACCESSPERMS
                                                            : S_IRUSR | S_IWUSR;
  const cephfs::Time time = make_time(change.file ? change.file->mtime_ns : 0);
  return {cephfs::make_inode(change.inode, cephfs::get_file_type(change.file_type) | permissions, time)};
}

void apply_file_state(const FileState& file, cephfs::InodeStore& store) {
  cephfs::Inode& inode = store.inode;
  if (const cephfs::FileLayout layout = expand_layout(file.layout); !(layout == inode.layout))
    inode.layout = layout;
  if (file.symlink_target) store.symlink_target = *file.symlink_target;
  std::vector<int64_t> old_pools;
  absl::c_set_union(inode.old_pools, file.old_pools, std::back_inserter(old_pools));
  inode.old_pools = std::move(old_pools);

  // The MDS purges objects up to max_size_ever.
  if (file.size != inode.size || inode.truncate_pending != 0) {
    inode.max_size_ever = std::max({inode.max_size_ever, inode.size, inode.truncate_from, file.size});
  }
  inode.size = file.size;
  // truncate_from stays set until an MDS finishes the truncation: see recovery/truncations.h.
  inode.truncate_pending = 0;
  if (file.truncate_sequence != 0 && inode.is_regular_file()) {
    inode.truncate_seq = file.truncate_sequence;
    inode.truncate_size = file.size;
    inode.truncate_from = 0;
    if (file.size > 0) {
      inode.inline_version = cephfs::kNoInlineData;
      inode.inline_data.clear();
    }
  }
  if (file.mtime_ns != 0) {
    inode.mtime = std::max(inode.mtime, make_time(file.mtime_ns));
    inode.ctime = std::max(inode.ctime, make_time(file.mtime_ns));
  }

  inode.rstat.byte_count = static_cast<int64_t>(file.size);
  inode.rstat.file_count = 1;
  inode.rstat.subdirectory_count = inode.rstat.snapshot_count = 0;
  inode.rstat.ctime = std::max(inode.rstat.ctime, inode.ctime);
  inode.accounted_rstat = inode.rstat;
}

void restore_snapshots(const std::vector<cephfs::SnapInfo>& snapshots, cephfs::InodeStore& store) {
  cephfs::SnapRealm realm =
      store.snap_blob.empty() ? cephfs::SnapRealm{} : cephfs::decode_snap_realm(store.snap_blob);
  for (const cephfs::SnapInfo& snapshot : snapshots) {
    realm.snapshots[snapshot.id] = snapshot;
    realm.sequence = std::max(realm.sequence, snapshot.id);
    realm.last_created = std::max(realm.last_created, snapshot.id);
  }
  store.snap_blob = cephfs::encode_snap_realm(realm);
}

}  // namespace

cephfs::Dentry build_primary_dentry(const PutPrimary& change, std::optional<cephfs::Dentry> source,
                                    const Settings& settings) {
  cephfs::Dentry dentry =
      source ? std::move(*source)
             : cephfs::make_primary_dentry(make_default_inode(change, settings), change.first);
  if (dentry.first >= kSnapIdLimit) dentry.first = change.first;
  if (change.is_renamed) dentry.alternate_name.clear();

  cephfs::Inode& inode = dentry.store.inode;
  inode.version = change.version;
  inode.nlink = change.link_count;
  if (change.link_count > 0) inode.stray_prior_path.clear();
  inode.client_ranges.clear();  // Recovery ends every client session.
  if (change.file) {
    apply_file_state(*change.file, dentry.store);
  } else {
    inode.dir_hash = change.dir_hash;
    if (change.directory_layout) inode.layout = expand_layout(*change.directory_layout);
    if (!change.restored_snapshots.empty()) restore_snapshots(change.restored_snapshots, dentry.store);
  }
  return dentry;
}

cephfs::Dentry build_remote_dentry(const PutRemote& change, cephfs::Dentry source) {
  source.remote_type = change.file_type;
  if (source.first >= kSnapIdLimit) source.first = cephfs::kFirstSnapId;
  return source;
}

void apply_ownership(const Ownership& ownership, cephfs::Inode& inode) {
  inode.uid = ownership.uid;
  inode.gid = ownership.gid;
  if (!inode.is_symlink()) inode.mode = (inode.mode & S_IFMT) | ownership.permissions;
}

void set_statistics(const Usage& usage, cephfs::FragStat& fragstat, cephfs::NestStat& rstat) {
  fragstat.file_count = usage.entry_files;
  fragstat.subdirectory_count = usage.entry_directories;
  rstat.byte_count = usage.bytes;
  rstat.file_count = usage.files;
  rstat.subdirectory_count = usage.directories;
  rstat.snapshot_count = usage.snapshots;
  rstat.ctime = std::max(rstat.ctime, cephfs::Time{usage.ctime_ceiling, 0});
}

void apply_statistics(const UpdateStatistics& change, cephfs::InodeStore& store) {
  cephfs::Inode& inode = store.inode;
  store.frag_tree = change.frag_tree;
  set_statistics(change.usage, inode.dirstat, inode.rstat);
  inode.dirstat.mtime = std::max(inode.dirstat.mtime, change.newest_fragment_mtime);
  inode.accounted_rstat = inode.rstat;
  if (inode.ctime == cephfs::Time{}) {
    const bool has_mtime = change.newest_fragment_mtime != cephfs::Time{};
    inode.ctime = inode.mtime = inode.atime = inode.btime =
        has_mtime ? change.newest_fragment_mtime : inode.rstat.ctime;
  }
}

}  // namespace nsrebuild::merge
