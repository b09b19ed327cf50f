// The fixture of the tests that plan one inode's snapshots from its evidence.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rules/dentry_builder.h"
#include "rules/resolve.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules::snapshot_view_test {

constexpr int64_t kDataPool = 2;
constexpr InodeNumber kInode = cephfs::kFirstRegularInode + 9;
constexpr InodeNumber kParent = cephfs::kFirstRegularInode + 1;       // In snapshots 2, 4 and 6.
constexpr InodeNumber kOtherParent = cephfs::kFirstRegularInode + 2;  // In snapshot 5.
constexpr InodeNumber kStray = cephfs::get_stray_inode(0, 0);
constexpr SnapId kNextId = 8;
constexpr uint64_t kSize = 100;

class SnapshotViewTest : public ::testing::Test {
 protected:
  using DentryKey = std::pair<std::string, SnapRange>;

  static cephfs::Dentry make_dentry(uint32_t file_type = S_IFREG, SnapId first = cephfs::kFirstSnapId) {
    cephfs::Inode inode =
        cephfs::make_inode(kInode, file_type | 0644, {10, 0}, cephfs::make_default_layout(kDataPool));
    inode.uid = 1000;
    inode.version = 10;
    if (file_type == S_IFREG) inode.accounted_rstat.byte_count = inode.rstat.byte_count = inode.size = kSize;
    return cephfs::make_primary_dentry({inode}, first);
  }

  void add_dentry(InodeNumber parent, const std::string& name, const cephfs::Dentry& dentry) {
    stored_[name] = dentry;
    if (dentry.is_primary()) {
      evidence.add_record(evidence::StoredPrimary{{parent, {}, name}, evidence::summarize_inode(dentry)});
    } else {
      evidence.add_record(evidence::StoredRemote{{parent, {}, name}, 1, dentry.remote_type, dentry.first});
    }
  }

  void add_backtrace(InodeNumber parent, const std::string& name, uint64_t version,
                     int64_t pool = kDataPool) {
    evidence.add_record(evidence::OwnBacktrace{
        .object_pool = pool, .parent = parent, .name = name, .version = version, .depth = 1});
  }

  void add_data(uint64_t size = kSize) {
    evidence.add_record(evidence::DataObject{.pool = kDataPool, .stat = evidence::ObjectStat{size, 1}});
  }

  // The state of a file that a cross-rank rename has replaced. `last_old_inode_id` 0 means no old_inodes.
  void add_replaced_file(SnapId last_old_inode_id) {
    cephfs::Dentry dentry = make_dentry(S_IFREG, kNextId);
    if (last_old_inode_id != 0) dentry.store.old_inodes[last_old_inode_id] = {2, dentry.store.inode};
    dentry.store.inode.nlink = 0;
    cephfs::SnapRealm stray_realm;
    stray_realm.current_parent_since = kNextId;
    stray_realm.past_parent_snapshots = {2};
    dentry.store.snap_blob = cephfs::encode_snap_realm(stray_realm);
    add_dentry(kStray, "stray", dentry);
    add_backtrace(kStray, "stray", 10);
    add_data();
    evidence.add_record(evidence::SnapshotReference{kParent, "replaced", {2, 7}, DT_REG});
  }

  void add_journaled_dentry(InodeNumber parent, const std::string& name, cephfs::Dentry dentry,
                            bool is_dirty = true) {
    dentry.store.inode.version = 20;
    evidence.add_record(evidence::JournalPrimary{parent, name, evidence::summarize_inode(dentry), is_dirty, 1,
                                                 0, cephfs::encode_dentry(dentry)});
  }

  // A stored directory of uid 1000, and a newer journaled copy.
  void add_journaled_directory(uint32_t uid, bool is_dirty = false) {
    cephfs::Dentry dentry = make_dentry(S_IFDIR);
    add_dentry(kParent, "directory", dentry);
    evidence.add_record(evidence::FragmentSummary{.fnode = evidence::FragmentSummary::Fnode{.version = 1}});
    realms[kInode] = realms[kParent];
    dentry.store.inode.uid = uid;
    add_journaled_dentry(kParent, "directory", dentry, is_dirty);
  }

  static SnapshotFileSize make_clone(uint64_t size) { return {SnapshotFileSize::kPresent, false, size, 1}; }

  void plan_inode() {
    Settings settings{.metadata_pool = 1, .data_pools = {kDataPool}, .ranks = {0}};
    if (has_damaged_journal) settings.incomplete_journal_ranks = {0};
    const SnapshotHistory history{.has_damaged_journal = has_damaged_journal,
                                  .has_snapshots = true,
                                  .last_snap_id = kNextId - 1,
                                  .max_first = kNextId};
    for (auto& [directory, directory_realm] : realms) {
      const auto visible_ids = evidence::select_snap_ids(directory_realm.snap_ids, {first_visible_id});
      directory_realm.visible_snap_ids.assign(visible_ids.begin(), visible_ids.end());
    }
    const auto get_realm = [&](InodeNumber directory) -> const Realm& { return realms[directory]; };
    SnapshotContext context{history, get_realm, {}, journaled_removals};
    context.may_be_below = [](InodeNumber, InodeNumber, SnapId) { return false; };
    context.is_in_damaged_pg = [&](const auto&, InodeNumber, uint64_t index) {
      return index == damaged_object_index;
    };
    Resolution resolution = resolve_inode(evidence, settings);
    require_snapshot_repairs(context, resolution);
    Placement placement = place_inode(resolution, {}, false);
    if (list_needed_extents(context, resolution, placement).empty()) extents.clear();
    views = plan_snapshot_views(context, resolution, extents, placement);
    if (const auto& change = placement.link.dentry)
      head = build_primary_dentry(*change, read_source(change->source), settings);
    if (!head.store.snap_blob.empty()) realm = cephfs::decode_snap_realm(head.store.snap_blob);
    for (const auto& [parent, change] : views.dentries) {
      const cephfs::Dentry dentry =
          build_snapshot_dentry(*change.copy, read_source(change.copy->source), settings);
      copies[{change.name, {dentry.first, change.last}}] = dentry;
    }
  }

  InodeEvidence evidence{kInode};
  std::map<InodeNumber, Realm> realms = {{kParent, {{2, 4, 6}}}, {kOtherParent, {{5}}}};
  SnapshotFileSizes extents;
  std::vector<JournaledRemoval> journaled_removals;
  bool has_damaged_journal = true;
  SnapId first_visible_id = 0;
  std::optional<uint64_t> damaged_object_index;  // Its PG has lost objects.

  SnapshotViews views;
  cephfs::Dentry head;
  cephfs::SnapRealm realm;
  std::map<DentryKey, cephfs::Dentry> copies;

 private:
  std::optional<cephfs::Dentry> read_source(const DentrySource& source) const {
    if (source.address) return stored_.at(source.address->name);
    if (source.encoded_dentry.empty()) return std::nullopt;
    return cephfs::decode_dentry(source.encoded_dentry);
  }

  std::map<std::string, cephfs::Dentry> stored_;
};

}  // namespace nsrebuild::rules::snapshot_view_test
