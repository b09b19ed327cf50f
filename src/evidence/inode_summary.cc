#include "evidence/inode_summary.h"

#include <algorithm>
#include <ratio>

#include "cephfs/acl.h"
#include "evidence/snapshot_validation.h"

namespace nsrebuild::evidence {
namespace {

// Corrupt statistics may hold any value, so sums wrap around.
void add_scaled_usage(Usage& total, const Usage& other, uint64_t factor) {
  for (const auto field : {&Usage::entry_files, &Usage::entry_directories, &Usage::bytes, &Usage::files,
                           &Usage::directories, &Usage::snapshots}) {
    total.*field = static_cast<int64_t>(static_cast<uint64_t>(total.*field) +
                                        factor * static_cast<uint64_t>(other.*field));
  }
}

Usage make_primary_usage(bool is_directory, const cephfs::NestStat& accounted, uint32_t ctime_ceiling) {
  return {is_directory ? 0 : 1,         is_directory ? 1 : 0,     accounted.byte_count, accounted.file_count,
          accounted.subdirectory_count, accounted.snapshot_count, ctime_ceiling};
}

cephfs::NestStat make_file_rstat(uint64_t size) {
  return {.byte_count = static_cast<int64_t>(size), .file_count = 1};
}

// An MDS raises change_attr with each update, and gave inodes a higher backtrace_version before they had
// btime.
bool is_injected(const cephfs::Inode& inode) {
  return inode.btime == cephfs::Time{} && inode.change_attr == 0 &&
         (inode.number == cephfs::kRootInode
              ? inode.version == 1
              : cephfs::is_regular_inode(inode.number) && inode.backtrace_version == 1);
}

uint32_t get_inode_flags(const cephfs::Inode& inode) {
  uint32_t flags = is_injected(inode) ? InodeSummary::kInjected : 0U;
  if (inode.truncate_pending != 0) flags |= InodeSummary::kTruncatePending;
  if (inode.is_regular_file() && !inode.client_ranges.empty()) flags |= InodeSummary::kOpenForWriting;
  if (inode.truncate_from != 0) flags |= InodeSummary::kTruncateUntrimmed;
  if (inode.inline_version != cephfs::kNoInlineData) flags |= InodeSummary::kInlineData;
  if (!have_same_counts(inode.rstat, inode.accounted_rstat)) flags |= InodeSummary::kPendingStatistics;
  if (inode.is_directory() && cephfs::has_name_encoding(inode)) flags |= InodeSummary::kNameEncoding;
  if (inode.is_directory() && !inode.fscrypt_auth.empty()) flags |= InodeSummary::kEncrypted;
  if (inode.is_directory() && inode.export_pin >= 0) flags |= InodeSummary::kExportPinned;
  // The MDS empties a stray that only snapshots use without updating its rstat.
  const bool is_emptied_stray = inode.nlink == 0 && inode.size == 0;
  if (!inode.is_directory() && !is_emptied_stray &&
      !have_same_counts(inode.rstat, make_file_rstat(inode.size))) {
    flags |= InodeSummary::kWrongStatistics;
  }
  return flags;
}

void summarize_snap_realm(const cephfs::InodeStore& store, InodeSummary& summary) {
  cephfs::SnapRealm realm = cephfs::decode_snap_realm(store.snap_blob);
  if (repair_snap_realm(store.inode.number, realm)) summary.flags |= InodeSummary::kInvalidSnapshotFields;
  summary.realm_sequence = realm.sequence;
  if (realm.sequence > 1) summary.newest_snap_id = std::max(summary.newest_snap_id, realm.sequence);
  if (!realm.past_parent_snapshots.empty() && (summary.directory || !store.old_inodes.empty())) {
    summary.flags |= InodeSummary::kNeededBySnapshots;
  }
  RealmSummary& versions = *summary.versions;
  versions.parent_since = realm.current_parent_since;
  versions.past_parent_snap_ids.assign(realm.past_parent_snapshots.begin(),
                                       realm.past_parent_snapshots.end());
  versions.is_global = (realm.flags & cephfs::kSnapRealmParentIsGlobal) != 0;
  if (!summary.directory) return;
  for (const auto& [snap_id, snapshot] : realm.snapshots) summary.directory->snapshots.push_back(snapshot);
}

OpenFileSummary summarize_open_file(const cephfs::Inode& inode) {
  OpenFileSummary file{count_nanoseconds(inode.mtime), count_nanoseconds(inode.ctime),
                       inode.time_warp_seq != 0};
  for (const auto& [id, range] : inode.client_ranges) file.writer_ids.push_back(id);
  return file;
}

// The MDS takes a directory's layout for a real one if any field is set, and creates no file with an invalid
// one.
bool is_partial_layout(const cephfs::FileLayout& layout) {
  return layout != cephfs::FileLayout{} && (layout.pool < 0 || !cephfs::is_valid_layout(layout));
}

// Keeps what is usable of a partial layout. One without striping, pool and RADOS namespace was empty.
CompactLayout repair_partial_layout(cephfs::FileLayout layout) {
  if (layout.object_size == 0) layout.object_size = layout.stripe_unit;
  // The planner replaces a pool that is not a data pool.
  layout.pool &= INT64_MAX;
  if (cephfs::is_valid_layout(layout)) return compact_layout(layout);
  if (layout.pool_namespace.empty() && (layout.pool == 0 || layout.pool > INT32_MAX)) return {};
  cephfs::FileLayout repaired = cephfs::make_default_layout(layout.pool);
  repaired.pool_namespace = layout.pool_namespace;
  return compact_layout(repaired);
}

bool has_access_records(const cephfs::InodeStore& store) {
  const auto get_access = [](const cephfs::Inode& inode) {
    return std::tie(inode.uid, inode.gid, inode.mode);
  };
  return store.xattrs.contains(cephfs::kAccessAclXattr) ||
         std::ranges::any_of(store.old_inodes, [&](const auto& entry) {
           return get_access(entry.second.inode) != get_access(store.inode) ||
                  entry.second.xattrs.contains(cephfs::kAccessAclXattr);
         });
}

RealmSummary summarize_old_inodes(const cephfs::Dentry& dentry) {
  RealmSummary versions{.oldest_snap_id = std::min(dentry.first, dentry.store.oldest_snap)};
  for (const auto& [last, old_inode] : dentry.store.old_inodes) {
    versions.oldest_snap_id = std::min(versions.oldest_snap_id, old_inode.first);
    versions.last_old_inode_id = last;
    const OldInodeSummary next{{old_inode.first, last}, get_data_size(old_inode.inode)};
    OldInodeSummary* previous = versions.old_inodes.empty() ? nullptr : &versions.old_inodes.back();
    if (previous != nullptr && previous->range.last + 1 == next.range.first &&
        previous->data_size == next.data_size) {
      previous->range.last = last;
    } else {
      versions.old_inodes.push_back(next);
    }
  }
  return versions;
}

}  // namespace

Usage& Usage::operator+=(const Usage& other) {
  add_scaled_usage(*this, other, 1);
  ctime_ceiling = std::max(ctime_ceiling, other.ctime_ceiling);
  return *this;
}

Usage& Usage::operator-=(const Usage& other) {
  add_scaled_usage(*this, other, UINT64_MAX);
  return *this;
}

cephfs::Time make_time(uint64_t nanoseconds) {
  constexpr uint64_t kSecond = 1'000'000'000;
  return {static_cast<uint32_t>(nanoseconds / kSecond), static_cast<uint32_t>(nanoseconds % kSecond)};
}

uint64_t count_nanoseconds(cephfs::Time time) {
  return uint64_t{time.seconds} * std::nano::den + time.nanoseconds;
}

uint32_t round_up_seconds(cephfs::Time time) {
  return time.seconds + (time.nanoseconds != 0 && time.seconds != UINT32_MAX ? 1 : 0);
}

bool have_same_counts(const cephfs::NestStat& left, const cephfs::NestStat& right) {
  return left.byte_count == right.byte_count && left.file_count == right.file_count &&
         left.subdirectory_count == right.subdirectory_count && left.snapshot_count == right.snapshot_count;
}

Usage get_dentry_usage(const cephfs::Dentry& dentry) {
  if (!dentry.is_primary()) return {.entry_files = 1};
  const cephfs::Inode& inode = dentry.store.inode;
  return make_primary_usage(inode.is_directory(), inode.accounted_rstat,
                            round_up_seconds(inode.accounted_rstat.ctime));
}

Usage get_summary_usage(const InodeSummary& summary) {
  return make_primary_usage(
      summary.directory.has_value(),
      summary.accounted_rstat ? *summary.accounted_rstat : make_file_rstat(summary.size),
      summary.ctime_ceiling);
}

CompactLayout compact_layout(const cephfs::FileLayout& layout) {
  if (layout.object_size == 0) return {};
  if (layout.pool < 0 || layout == cephfs::make_default_layout(layout.pool)) return {layout.pool};
  return {layout.pool, layout};
}

cephfs::FileLayout expand_layout(const CompactLayout& layout) {
  if (layout.custom) return *layout.custom;
  return layout.pool < 0 ? cephfs::FileLayout{} : cephfs::make_default_layout(layout.pool);
}

uint64_t get_data_size(const cephfs::Inode& inode) {
  return inode.is_regular_file() && inode.inline_version == cephfs::kNoInlineData ? inode.size : 0;
}

InodeSummary summarize_inode(const cephfs::Dentry& dentry) {
  if (has_invalid_old_inode(dentry.store)) {
    cephfs::Dentry repaired = dentry;
    repair_snapshot_fields(repaired.store);
    InodeSummary summary = summarize_inode(repaired);
    summary.flags |= InodeSummary::kInvalidSnapshotFields;
    return summary;
  }
  const cephfs::Inode& inode = dentry.store.inode;
  InodeSummary summary{.version = inode.version,
                       .file_type = cephfs::get_dentry_type(inode.mode),
                       .flags = get_inode_flags(inode),
                       .link_count = inode.nlink,
                       .size = inode.size,
                       .truncate_sequence = inode.truncate_seq,
                       .layout = compact_layout(inode.layout),
                       .ctime_ceiling = round_up_seconds(
                           std::max({inode.ctime, inode.rstat.ctime, inode.accounted_rstat.ctime}))};
  if (inode.is_directory() || !have_same_counts(inode.accounted_rstat, make_file_rstat(inode.size))) {
    summary.accounted_rstat = inode.accounted_rstat;
  }
  if (dentry.first >= kSnapIdLimit) {
    summary.flags |= InodeSummary::kInvalidFirst;
  } else if (dentry.first > cephfs::kFirstSnapId) {
    summary.newest_snap_id = dentry.first - 1;
  }
  if (inode.is_directory()) {
    summary.directory = {inode.dir_hash, dentry.store.frag_tree, inode.dirstat, inode.rstat,
                         Ownership{inode.uid, inode.gid, inode.mode & ALLPERMS}};
    summary.directory->xattr_version = inode.xattr_version;
    if (const auto acl = dentry.store.xattrs.find(cephfs::kAccessAclXattr);
        acl != dentry.store.xattrs.end()) {
      const uint32_t denied_bits = inode.mode & ~cephfs::restrict_permissions(inode.mode, acl->second);
      summary.flags |= denied_bits << InodeSummary::kAclDeniedShift;
    }
    if (has_access_records(dentry.store)) summary.flags |= InodeSummary::kAccessRecords;
    if (is_partial_layout(inode.layout)) {
      summary.flags |= InodeSummary::kPartialLayout;
      summary.layout = repair_partial_layout(inode.layout);
    }
  }
  summary.birth_seconds = inode.btime.seconds;
  summary.birth_nanoseconds = inode.btime.nanoseconds;
  summary.uid = inode.uid;
  if ((summary.flags & InodeSummary::kOpenForWriting) != 0) summary.open_file = summarize_open_file(inode);
  if (inode.is_symlink()) summary.symlink_target = dentry.store.symlink_target;
  summary.first = std::max(dentry.first, cephfs::kFirstSnapId);
  if (!dentry.store.snap_blob.empty() || !dentry.store.old_inodes.empty()) {
    summary.versions = summarize_old_inodes(dentry);
    if (summary.versions->last_old_inode_id >= cephfs::kFirstSnapId)
      summary.newest_snap_id = std::max(summary.newest_snap_id, summary.versions->last_old_inode_id);
  }
  if (!dentry.store.snap_blob.empty()) summarize_snap_realm(dentry.store, summary);
  return summary;
}

}  // namespace nsrebuild::evidence
