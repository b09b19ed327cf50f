// Encodes an inode's SnapshotTable as snapshot dentries, old_inodes and a snap realm.
#include "rules/snapshots/snapshot_views.h"

#include "rules/snapshots/snapshot_findings.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

class ViewEncoder {
 public:
  ViewEncoder(const SnapshotContext& context, const Resolution& resolution, Placement& placement,
              SnapshotTable& table)
      : context_(context),
        resolution_(resolution),
        placement_(placement),
        dentry_(placement.exists && placement.link.dentry ? &*placement.link.dentry : nullptr),
        table_(table) {}

  SnapshotViews encode_views() {
    edit_.last_snap_id = context_.history.last_snap_id;
    edit_.removed_snapshots = state_.removed_snapshots;
    edit_.first = table_.head_first;
    edit_.is_first_inferred = table_.is_first_inferred;
    check_replica_attributes();
    if (!cephfs::is_base_inode(resolution_.inode) && !cephfs::is_private_directory(resolution_.inode)) {
      plan_versions();
      plan_realm();
    }
    if (dentry_ != nullptr && edit_ != SnapshotEdit{.last_snap_id = edit_.last_snap_id})
      dentry_->snapshots = edit_;
    return std::move(result_);
  }

 private:
  // A replica lacks old_inodes, so the snapshots that precede its ctime read later attributes. If the
  // ownership has changed, nothing shows whether they had the earlier or the later one.
  void check_replica_attributes() {
    if (!state_.replica || dentry_ == nullptr) return;
    std::span<const SnapId> ids = evidence::select_snap_ids(
        context_.get_realm(resolution_.inode).visible_snap_ids, {get_last_old_inode_id() + 1});
    while (!ids.empty() && context_.get_creation_time(ids.back()) >= state_.replica->ctime)
      ids = ids.first(ids.size() - 1);
    if (ids.empty()) return;
    evidence::insert_snap_ids(table_.inferred_ids[{resolution_.inode, ""}], ids);
    if (!state_.replica->changes_ownership) return;
    edit_.old_inodes.push_back({.range = {ids.front(), ids.back()}, .resets_ownership = true});
    edit_.oldest_snap_id = ids.front();
  }

  SnapId get_head_first() const { return edit_.first != 0 ? edit_.first : summary_->first; }

  // The last snapshot that the surviving or planned old_inodes serve, or 0.
  SnapId get_last_old_inode_id() const {
    if (!edit_.old_inodes.empty()) return edit_.old_inodes.back().range.last;
    return summary_ ? summary_->get_last_old_inode_id() : 0;
  }

  // `has_attributes`: the snapshot saw the attributes of resolution_.source.
  OldInodeEdit choose_version(SnapId id, bool has_attributes) const {
    OldInodeEdit version{.range = {id, id}, .resets_ownership = !has_attributes};
    if (resolution_.is_directory()) return version;
    // As in SnapshotTable::get_size, although the file has lost its name.
    if (has_attributes && resolution_.is_unlinked_everywhere && !context_.history.has_damaged_journal &&
        (summary_->flags & InodeSummary::kOpenForWriting) != 0) {
      return version;
    }
    const SnapshotFileSize extent = table_.get_size(id);
    if (has_attributes && !extent.is_head && extent.size <= summary_->size &&
        extent.truncate_sequence <= summary_->truncate_sequence) {
      return version;
    }
    if (extent.is_head && placement_.exists) {
      version.file = resolution_.file;
    } else if (!summary_ || (resolution_.file_type == DT_REG && !extent.is_head)) {
      FileState& file = version.file.emplace(get_snapshot_file_state(resolution_));
      file.size = file.symlink_target ? file.symlink_target->size() : extent.size;
      file.mtime_ns = extent.mtime_ns;
      file.truncate_sequence = extent.truncate_sequence + 1;
    }
    return version;
  }

  // Extends `previous` to `next` if they have the same attributes.
  static bool try_extend_version(OldInodeEdit& previous, const OldInodeEdit& next) {
    if (previous.file != next.file || previous.resets_ownership != next.resets_ownership) return false;
    previous.range.last = next.range.last;
    return true;
  }

  // An MDS that recovers an open file copies it for its snapshots, into an old_inode if it has a realm.
  bool is_open_file_with_realm() const {
    return table_.keeps_location && (summary_->flags & InodeSummary::kOpenForWriting) != 0 &&
           summary_->versions && summary_->versions->parent_since != 0;
  }

  // Like the MDS, keeps old attributes inside an inode that remote dentries refer to, and otherwise in
  // primary snapshot dentries.
  void plan_versions() {
    if (table_.head)
      evidence::insert_snap_ids(table_.shown_ids,
                                list_snapshots(context_, table_.head->parent, {get_head_first()}));
    for (const RemoteLink& link : resolution_.remote_links) {
      evidence::insert_snap_ids(table_.linked_ids,
                                list_snapshots(context_, link.claim.parent,
                                               {link.first <= context_.history.max_first ? link.first : 0}));
    }
    for (const auto& [location, views] : table_.locations) {
      for (const auto& [id, view] : views) {
        if (view.is_hard_link) evidence::insert_snap_ids(table_.linked_ids, {&id, 1});
      }
    }
    const bool uses_old_inodes =
        dentry_ != nullptr && (resolution_.is_directory() || !table_.linked_ids.empty() ||
                               get_last_old_inode_id() != 0 || is_open_file_with_realm());
    const SnapId first_id = std::max(has_recorded_first(context_, resolution_) ? summary_->first : 0,
                                     get_last_old_inode_id() + 1);
    if (uses_old_inodes) {
      evidence::insert_snap_ids(table_.shown_ids, table_.linked_ids);
      evidence::insert_snap_ids(table_.shown_ids,
                                SnapIds(table_.located_ids.lower_bound(first_id), table_.located_ids.end()));
    }
    for (const SnapId id : list_outdated_snapshots(std::min(first_id, find_first_missing_old_inode()))) {
      if (!uses_old_inodes) {
        table_.locations[*table_.head].emplace(id,
                                               SnapshotLocation{summary_ ? &resolution_.source : nullptr});
        edit_.first = id + 1;
      } else if (const OldInodeEdit version = choose_version(id, summary_.has_value());
                 edit_.old_inodes.empty() || !try_extend_version(edit_.old_inodes.back(), version)) {
        edit_.old_inodes.push_back(version);
      }
    }
    if (table_.head && changes_data(resolution_)) {
      for (const SnapId id : evidence::select_snap_ids(table_.shown_ids, {first_id})) {
        if (choose_version(id, true).file)
          evidence::insert_snap_ids(table_.inferred_ids[*table_.head], {&id, 1});
      }
    }
    const SnapId last_old_inode_id = get_last_old_inode_id();
    for (const auto& [location, views] : table_.locations) {
      add_snapshot_dentries(location, views, [&](SnapId id, const SnapshotLocation& view) {
        return placement_.exists && (view.is_hard_link || resolution_.is_directory() ||
                                     id <= last_old_inode_id || (uses_old_inodes && id >= first_id));
      });
    }
  }

  // The MDS truncates a retained stray, and purges a file without old_inodes once it is removed from
  // lost+found. Returns the first snapshot that would lose the file then, or kHeadSnapId.
  SnapId find_first_missing_old_inode() const {
    if (!placement_.lost_reason && !awaits_stray_truncation(resolution_)) return cephfs::kHeadSnapId;
    const SnapIds ids = list_uncopied_snapshots(context_, resolution_);
    return ids.empty() ? cephfs::kHeadSnapId : ids.front();
  }

  // Those of table_.shown_ids from `first_id` on that the repaired head attributes cannot serve.
  std::span<const SnapId> list_outdated_snapshots(SnapId first_id) const {
    if (dentry_ == nullptr || (resolution_.is_directory() && !summary_)) return {};
    std::span<const SnapId> ids = evidence::select_snap_ids(table_.shown_ids, {first_id});
    // Other dentries of its name may raise an inferred `first`, which must not affect its hard links.
    if (edit_.is_first_inferred && !table_.linked_ids.empty()) return ids;
    // The MDS stores an old_inode when it reintegrates a stray or recovers a file. The journal event of a
    // later unlink lacks the old_inode that the unlink makes, so without a stored one, a failover purges the
    // snapshots' file. It also makes the MDS copy later changes into old_inodes, where remote snapshot
    // dentries find them.
    if (table_.is_link_promoted || is_open_file_with_realm()) return ids;
    const bool follows_data = !summary_ || changes_data(resolution_);
    while (!ids.empty() && ids.back() >= get_head_first() &&
           (!follows_data || table_.get_size(ids.back()).is_head))
      ids = ids.first(ids.size() - 1);
    return ids;
  }

  void add_snapshot_dentries(const EntryLocation& location, const std::map<SnapId, SnapshotLocation>& views,
                             absl::FunctionRef<bool(SnapId, const SnapshotLocation&)> is_remote) {
    const SnapshotLocation* previous = nullptr;
    for (const SnapId id :
         list_snapshots(context_, location.parent, {views.begin()->first, views.rbegin()->first})) {
      const auto found = views.find(id);
      if (found == views.end()) {
        previous = nullptr;
        continue;
      }
      const SnapshotLocation& view = found->second;
      SnapshotCopy copy = make_copy(location, id, view, is_remote(id, view));
      // The MDS cannot load two primary dentries with the same inode and `last`.
      if (view.is_hard_link && !copy.is_remote) {
        evidence::insert_snap_ids(result_.incomplete_snap_ids, {&id, 1});
        continue;
      }
      has_remote_copies_ |= copy.is_remote;
      evidence::insert_snap_ids(table_.copied_ids, {&id, 1});
      PutSnapshotDentry* last = previous != nullptr ? &result_.dentries.back().second : nullptr;
      if (last != nullptr && previous->source == view.source && last->copy->is_remote == copy.is_remote &&
          try_extend_version(last->copy->version, copy.version)) {
        last->last = id;
      } else {
        result_.dentries.emplace_back(location.parent,
                                      PutSnapshotDentry{location.name, id, {}, std::move(copy)});
      }
      previous = &view;
    }
  }

  SnapshotCopy make_copy(const EntryLocation& location, SnapId id, const SnapshotLocation& view,
                         bool is_remote) const {
    SnapshotCopy copy{.inode = resolution_.inode,
                      .file_type = resolution_.file_type,
                      .is_remote = is_remote,
                      .is_inferred = view.source == nullptr,
                      .is_renamed = view.source == nullptr && summary_ &&
                                    get_source_location(resolution_).name != location.name,
                      .source = view.source != nullptr ? *view.source : resolution_.source,
                      .version = {.range = {id, id}}};
    if (is_remote || (view.source != nullptr && view.source != &resolution_.source)) return copy;
    copy.version = choose_version(id, view.source != nullptr);
    if (copy.version.file && copy.version.file->symlink_target) copy.file_type = DT_LNK;
    return copy;
  }

  // Writes and purges keep an object's data only for the snapshots of the inode's realm, and the MDS discards
  // a directory's snapshot dentries of all other snapshots.
  void plan_realm() {
    if (dentry_ == nullptr) return;
    const bool is_global = summary_ && summary_->versions && summary_->versions->is_global;
    edit_.joins_global_realm =
        !is_global && dentry_->link_count > std::max(summary_ ? summary_->link_count : 0, 1);
    SnapIds required =
        resolution_.is_directory() ? context_.get_realm(resolution_.inode).snap_ids : table_.shown_ids;
    for (const SnapIds* ids : {&table_.referenced_ids, &table_.linked_ids, &table_.copied_ids})
      evidence::insert_snap_ids(required, *ids);
    if (state_.purge_context && context_.history.has_snapshots)
      evidence::insert_snap_ids(
          required, evidence::select_snap_ids(*state_.purge_context, {0, context_.history.last_snap_id}));
    const SnapId parent_since = summary_ && summary_->versions ? summary_->versions->parent_since : 0;
    if (summary_) {
      evidence::insert_snap_ids(
          required, list_snapshots(context_, get_source_location(resolution_).parent, {parent_since}));
    }
    if (!required.empty() && (!summary_ || edit_.first != 0)) edit_.oldest_snap_id = required.front();
    // The MDS discards an old_inode that serves no snapshot of the realm.
    if (table_.keeps_location && !edit_.joins_global_realm && !has_remote_copies_ &&
        find_first_missing_old_inode() == cephfs::kHeadSnapId &&
        list_snapshots_outside_realm(context_, resolution_).empty()) {
      return;
    }
    const std::span<const SnapId> inherited =
        table_.head ? list_snapshots(context_, table_.head->parent, {parent_since})
                    : std::span<const SnapId>();
    const bool is_inherited = resolution_.is_directory() ? absl::c_equal(inherited, required)
                                                         : absl::c_includes(inherited, required) &&
                                                               !has_remote_copies_ && !is_global;
    if (!is_inherited || edit_.joins_global_realm) edit_.realm_snap_ids = std::move(required);
  }

  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_ = resolution_.summary;
  const SnapshotState& state_ = resolution_.snapshots;
  const Placement& placement_;
  PutPrimary* dentry_;  // Null if the primary dentry is not written.
  SnapshotTable& table_;
  bool has_remote_copies_ = false;
  SnapshotEdit edit_;
  SnapshotViews result_;
};

}  // namespace

SnapshotViews plan_snapshot_views(const SnapshotContext& context, const Resolution& resolution,
                                  const SnapshotFileSizes& extents, Placement& placement) {
  if (!context.history.has_snapshots && !placement.link.dentry) return {};
  SnapshotTable table = infer_snapshot_table(context, resolution, extents, placement);
  SnapshotViews views = ViewEncoder(context, resolution, placement, table).encode_views();
  report_snapshot_losses(context, resolution, placement, std::move(table), views);
  return views;
}

}  // namespace nsrebuild::rules
