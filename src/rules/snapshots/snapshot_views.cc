#include "rules/snapshots/snapshot_views.h"

#include "rules/snapshots/snapshot_entries.h"
#include "rules/snapshots/snapshot_findings.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

class ViewPlanner {
 public:
  ViewPlanner(const SnapshotContext& context, const Resolution& resolution, const SnapshotFileSizes& extents,
              Placement& placement)
      : inode_{context, resolution, extents, placement},
        context_(context),
        resolution_(resolution),
        summary_(resolution.summary),
        state_(resolution.snapshots),
        placement_(placement),
        entries_(inode_.entries),
        dentry_(placement.exists && placement.link.dentry ? &*placement.link.dentry : nullptr) {}

  SnapshotViews plan_views() {
    edit_.last_snap_id = context_.history.last_snap_id;
    edit_.removed_snapshots = state_.removed_snapshots;
    check_replica_attributes();
    if (!cephfs::is_base_inode(resolution_.inode) && !cephfs::is_private_directory(resolution_.inode)) {
      locate_snapshot_entries(inode_);
      plan_versions();
      plan_realm();
    }
    SnapIds dependent_ids = shown_ids_;
    evidence::insert_snap_ids(dependent_ids, copied_ids_);
    report_snapshot_losses(inode_, dependent_ids, result_);
    edit_.first = entries_.new_first;
    edit_.is_first_inferred = entries_.is_first_inferred;
    absl::c_copy(root_only_versions_, std::back_inserter(edit_.old_inodes));
    result_.needs_primary_dentry = dentry_ == nullptr && !root_only_versions_.empty();
    if (dentry_ != nullptr && edit_ != SnapshotEdit{.last_snap_id = edit_.last_snap_id})
      dentry_->snapshots = edit_;
    return std::move(result_);
  }

 private:
  // A replica lacks old_inodes, so nothing shows whether a snapshot precedes its attributes. Times cannot
  // decide that: a snapshot's and a ctime are from the clocks of two clients.
  void check_replica_attributes() {
    if (!state_.replica || dentry_ == nullptr) return;
    const std::span<const SnapId> ids = evidence::select_snap_ids(
        context_.get_realm(resolution_.inode).visible_snap_ids, {get_last_old_inode_id() + 1});
    if (ids.empty()) return;
    evidence::insert_snap_ids(entries_.uncertain_ids[{resolution_.inode, ""}], ids);
    if (!state_.replica->changes_ownership) return;
    edit_.old_inodes.push_back({.range = {ids.front(), ids.back()}, .resets_ownership = true});
    edit_.oldest_snap_id = ids.front();
  }

  // The last snapshot that the surviving or planned old_inodes serve, or 0.
  SnapId get_last_old_inode_id() const {
    if (!edit_.old_inodes.empty()) return edit_.old_inodes.back().range.last;
    return summary_ ? evidence::get_last_old_inode_id(*summary_) : 0;
  }

  // `has_attributes`: the snapshot saw the attributes of resolution_.source.
  OldInodeEdit choose_version(SnapId id, bool has_attributes) const {
    OldInodeEdit version{.range = {id, id}, .resets_ownership = !has_attributes};
    if (resolution_.is_directory()) return version;
    // As in get_file_size, although the file has lost its name.
    if (has_attributes && resolution_.is_unlinked_everywhere && !context_.history.has_damaged_journal &&
        (summary_->flags & InodeSummary::kOpenForWriting) != 0) {
      return version;
    }
    const SnapshotFileSize extent = inode_.get_file_size(id);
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
    // The further bytes may have been written in the other directory, which may be private.
    if (has_attributes && version.file && version.file->size > summary_->size &&
        entries_.located_ids.contains(id) && has_left_directory()) {
      version.file.reset();
    }
    return version;
  }

  bool has_left_directory() const {
    const std::optional<Claim>& location = resolution_.location;
    return location && !cephfs::is_stray_directory(location->parent) &&
           location->parent != get_source_location(resolution_).parent;
  }

  // Extends `previous` to `next` if they have the same attributes.
  static bool try_extend_version(OldInodeEdit& previous, const OldInodeEdit& next) {
    if (previous.file != next.file || previous.resets_ownership != next.resets_ownership) return false;
    previous.range.last = next.range.last;
    return true;
  }

  // An MDS that recovers an open file copies it for its snapshots, into an old_inode if it has a realm.
  bool is_open_file_with_realm() const {
    return entries_.keeps_location && (summary_->flags & InodeSummary::kOpenForWriting) != 0 &&
           summary_->versions && summary_->versions->parent_since != 0;
  }

  // Like the MDS, keeps old attributes inside an inode that remote dentries refer to, and otherwise in
  // primary snapshot dentries.
  void plan_versions() {
    if (entries_.head)
      evidence::insert_snap_ids(shown_ids_,
                                list_snapshots(context_, entries_.head->parent, {inode_.get_head_first()}));
    const bool uses_old_inodes =
        dentry_ != nullptr &&
        (resolution_.is_directory() || !entries_.linked_ids.empty() || get_last_old_inode_id() != 0 ||
         entries_.is_link_promoted || is_open_file_with_realm());
    const SnapId first_uncopied_id = get_last_old_inode_id() + 1;
    // From here on, the attributes of the head dentry can serve a snapshot. A promoted link shows them
    // earlier.
    const SnapId first_id =
        std::max(entries_.is_link_promoted     ? std::min(entries_.new_first, summary_ ? summary_->first : 0)
                 : inode_.has_recorded_first() ? summary_->first
                                               : 0,
                 first_uncopied_id);
    if (uses_old_inodes) {
      evidence::insert_snap_ids(shown_ids_, entries_.linked_ids);
      // A directory's snapshot dentries are remote, and would follow the head without an old_inode.
      const auto located = entries_.located_ids.lower_bound(resolution_.is_directory() ? 0 : first_id);
      evidence::insert_snap_ids(shown_ids_, SnapIds(located, entries_.located_ids.end()));
    }
    // The event of a rename or an unlink has the new `first`, but not the old_inode that the MDS made for the
    // remote snapshot dentries. Without it they follow the head, and the MDS purges the inode with its last
    // name.
    for (const SnapId id : list_outdated_snapshots(uses_old_inodes ? first_uncopied_id : first_id)) {
      has_missing_old_inodes_ |= inode_.has_recorded_first() && id < summary_->first;
      if (!uses_old_inodes) {
        // The MDS cannot load two primary dentries with the same inode and `last`.
        if (inode_.has_primary_copy(id)) {
          evidence::insert_snap_ids(entries_.uncertain_ids[*entries_.head], {&id, 1});
        } else {
          entries_.views[*entries_.head].emplace(id, View{summary_ ? &resolution_.source : nullptr});
        }
        entries_.new_first = id + 1;
      } else if (const OldInodeEdit version = choose_version(id, summary_.has_value());
                 edit_.old_inodes.empty() || !try_extend_version(edit_.old_inodes.back(), version)) {
        edit_.old_inodes.push_back(version);
      }
    }
    if (entries_.head && changes_data(resolution_)) {
      for (const SnapId id : evidence::select_snap_ids(shown_ids_, {first_id})) {
        if (choose_version(id, true).file)
          evidence::insert_snap_ids(entries_.uncertain_ids[*entries_.head], {&id, 1});
      }
    }
    for (const auto& [location, views] : entries_.views) {
      add_snapshot_dentries(location, views, [&](SnapId id) {
        return has_recorded_old_inode(id) || (uses_old_inodes && id >= first_id);
      });
    }
  }

  // The old_inodes of a file start with its first hard link or realm. Earlier snapshots would read the head.
  bool has_recorded_old_inode(SnapId id) const { return summary_ && evidence::has_old_inode(*summary_, id); }

  // Those of shown_ids_ from `first_id` on that the repaired head attributes cannot serve.
  std::span<const SnapId> list_outdated_snapshots(SnapId first_id) const {
    if (dentry_ == nullptr || (resolution_.is_directory() && !summary_)) return {};
    std::span<const SnapId> ids = evidence::select_snap_ids(shown_ids_, {first_id});
    // Other dentries of its name may raise an inferred `first`, which must not affect its hard links.
    if (entries_.is_first_inferred && !entries_.linked_ids.empty()) return ids;
    // The MDS stores an old_inode when it reintegrates a stray or recovers a file. The journal event of a
    // later unlink lacks the old_inode that the unlink makes, so without a stored one, a failover purges the
    // snapshots' file. It also makes the MDS copy later changes into old_inodes, where remote snapshot
    // dentries find them.
    if (entries_.is_link_promoted || is_open_file_with_realm()) return ids;
    // So does a file that is left with one name and no realm, as in a subvolume.
    if (!entries_.linked_ids.empty() && !resolution_.is_directory() && dentry_->link_count == 1 &&
        !(summary_ && summary_->versions))
      return ids;
    const bool follows_data = !summary_ || changes_data(resolution_);
    while (!ids.empty() && ids.back() >= inode_.get_head_first() &&
           (!follows_data || inode_.get_file_size(ids.back()).is_head))
      ids = ids.first(ids.size() - 1);
    return ids;
  }

  void add_snapshot_dentries(const EntryLocation& location, const std::map<SnapId, View>& views,
                             absl::FunctionRef<bool(SnapId)> has_old_inode) {
    const View* previous = nullptr;
    for (const SnapId id :
         list_snapshots(context_, location.parent, {views.begin()->first, views.rbegin()->first})) {
      const auto found = views.find(id);
      if (found == views.end()) {
        previous = nullptr;
        continue;
      }
      const View& view = found->second;
      const bool is_remote =
          placement_.exists && (view.is_hard_link || resolution_.is_directory() || has_old_inode(id));
      SnapshotCopy copy = make_copy(location, id, view, is_remote);
      if (view.is_inferred()) restrict_to_root(copy);
      // The MDS cannot load two primary dentries with the same inode and `last`.
      if (view.is_hard_link && !copy.is_remote) {
        evidence::insert_snap_ids(result_.incomplete_snap_ids, {&id, 1});
        continue;
      }
      has_remote_copies_ |= copy.is_remote;
      evidence::insert_snap_ids(copied_ids_, {&id, 1});
      // Such a copy has the size and the times of its own old_inode.
      const bool copies_old_inode = copy.is_inferred && !copy.is_remote && has_recorded_old_inode(id);
      PutSnapshotDentry* last =
          previous != nullptr && !copies_old_inode ? &result_.dentries.back().second : nullptr;
      if (last != nullptr && previous->source == view.source && last->copy->is_remote == copy.is_remote &&
          try_extend_version(last->copy->version, copy.version)) {
        last->last = id;
      } else {
        result_.dentries.emplace_back(location.parent,
                                      PutSnapshotDentry{location.name, id, {}, std::move(copy)});
      }
      previous = copies_old_inode ? nullptr : &view;
    }
  }

  SnapshotCopy make_copy(const EntryLocation& location, SnapId id, const View& view, bool is_remote) const {
    SnapshotCopy copy{.inode = resolution_.inode,
                      .file_type = resolution_.file_type,
                      .is_remote = is_remote,
                      .is_inferred = view.is_inferred(),
                      .is_renamed = (view.is_inferred() || view.source == &resolution_.source) && summary_ &&
                                    get_source_location(resolution_).name != location.name,
                      .source = view.source != nullptr ? *view.source : resolution_.source,
                      .version = {.range = {id, id}}};
    if (is_remote || (view.source != nullptr && view.source != &resolution_.source)) return copy;
    copy.version = choose_version(id, view.source != nullptr);
    if (copy.version.file && copy.version.file->symlink_target) copy.file_type = DT_LNK;
    return copy;
  }

  // No guess gives access: an entry for which no dentry survives belongs to root, with owner-only
  // permissions. Only the directory's own old_inode can enforce that for its subtree. An inode that has lost
  // its attributes is root's in every snapshot.
  void restrict_to_root(SnapshotCopy& copy) {
    if (!summary_) return;
    const OldInodeEdit root_only{.range = copy.version.range, .resets_ownership = true};
    if (resolution_.is_directory()) return root_only_versions_.push_back(root_only);
    copy.is_remote = false;
    copy.version = has_recorded_old_inode(root_only.range.first)
                       ? root_only
                       : choose_version(root_only.range.first, false);
  }

  // Writes and purges keep an object's data only for the snapshots of the inode's realm, and the MDS discards
  // a directory's snapshot dentries of all other snapshots.
  void plan_realm() {
    if (dentry_ == nullptr) return;
    const bool is_global = summary_ && summary_->versions && summary_->versions->is_global;
    edit_.joins_global_realm =
        !is_global && (dentry_->link_count > std::max(summary_ ? summary_->link_count : 0, 1) ||
                       context_.may_have_lost_subvolume);
    SnapIds required =
        resolution_.is_directory() ? context_.get_realm(resolution_.inode).snap_ids : shown_ids_;
    for (const SnapIds* ids : {&entries_.referenced_ids, &entries_.linked_ids, &copied_ids_})
      evidence::insert_snap_ids(required, *ids);
    if (state_.purge_context && context_.history.has_snapshots)
      evidence::insert_snap_ids(
          required, evidence::select_snap_ids(*state_.purge_context, {0, context_.history.last_snap_id}));
    const SnapId parent_since = summary_ && summary_->versions ? summary_->versions->parent_since : 0;
    if (summary_) {
      evidence::insert_snap_ids(
          required, list_snapshots(context_, get_source_location(resolution_).parent, {parent_since}));
    }
    if (!required.empty() && (!summary_ || entries_.new_first != 0)) edit_.oldest_snap_id = required.front();
    // The event of a rename lacks the oldest_snap from which a later unlink takes the snapshots to keep.
    if (!entries_.referenced_ids.empty())
      edit_.oldest_snap_id = std::min(edit_.oldest_snap_id, entries_.referenced_ids.front());
    // The MDS discards an old_inode that serves no snapshot of the realm.
    if (entries_.keeps_location && !edit_.joins_global_realm && !has_remote_copies_ &&
        !has_missing_old_inodes_ && list_snapshots_outside_realm(context_, resolution_).empty()) {
      return;
    }
    const std::span<const SnapId> inherited =
        entries_.head ? list_snapshots(context_, entries_.head->parent, {parent_since})
                      : std::span<const SnapId>();
    const bool is_inherited = resolution_.is_directory() ? absl::c_equal(inherited, required)
                                                         : absl::c_includes(inherited, required) &&
                                                               !has_remote_copies_ && !is_global;
    if (!is_inherited || edit_.joins_global_realm) edit_.realm_snap_ids = std::move(required);
  }

  InodeSnapshots inode_;
  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_;
  const SnapshotState& state_;
  const Placement& placement_;
  SnapshotEntries& entries_;
  PutPrimary* dentry_;  // Null if the primary dentry is not written.

  SnapIds shown_ids_;   // The snapshots that read their attributes from the inode's primary dentry.
  SnapIds copied_ids_;  // Those that get a new snapshot dentry.
  std::vector<OldInodeEdit> root_only_versions_;
  bool has_remote_copies_ = false;
  bool has_missing_old_inodes_ = false;  // Some that precede the recorded `first` are added.
  SnapshotEdit edit_;
  SnapshotViews result_;
};

}  // namespace

SnapshotViews plan_snapshot_views(const SnapshotContext& context, const Resolution& resolution,
                                  const SnapshotFileSizes& extents, Placement& placement) {
  if (!context.history.has_snapshots && !placement.link.dentry) return {};
  return ViewPlanner(context, resolution, extents, placement).plan_views();
}

}  // namespace nsrebuild::rules
