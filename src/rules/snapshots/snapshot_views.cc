#include "rules/snapshots/snapshot_views.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "rules/snapshots/absent_clones.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

template <class Record>
EntryLocation get_location(const Record& record) {
  return {record.parent, record.name};
}

// A location other than the head dentry's at which one snapshot shows the inode.
struct View {
  const DentrySource* source = nullptr;  // The head dentry that the snapshot saw. Null if that is lost.
  bool is_hard_link = false;
};

class ViewPlanner {
 public:
  ViewPlanner(const SnapshotContext& context, const Resolution& resolution, const SnapshotFileSizes& extents,
              Placement& placement)
      : context_(context),
        resolution_(resolution),
        summary_(resolution.summary),
        state_(resolution.snapshots),
        extents_(extents),
        placement_(placement),
        dentry_(placement.exists && placement.link.dentry ? &*placement.link.dentry : nullptr) {}

  SnapshotViews plan_views() {
    edit_.last_snap_id = context_.history.last_snap_id;
    edit_.removed_snapshots = state_.removed_snapshots;
    check_replica_attributes();
    if (!cephfs::is_base_inode(resolution_.inode) && !cephfs::is_private_directory(resolution_.inode)) {
      index_references();
      locate_head();
      preserve_removed_dentries();
      restore_lost_dentries();
      if (edit_.is_first_inferred) infer_head_first();
      plan_versions();
      plan_realm();
    }
    report_losses();
    discard_invisible_snapshots();
    if (dentry_ != nullptr && edit_ != SnapshotEdit{.last_snap_id = edit_.last_snap_id})
      dentry_->snapshots = edit_;
    return std::move(result_);
  }

 private:
  bool is_valid_first(SnapId first) const { return first <= context_.history.max_first; }
  bool has_recorded_first() const { return summary_ && is_valid_first(summary_->first); }

  SnapshotFileSize get_extent(SnapId id) const {
    // When an MDS recovers a file that was open for writing, every snapshot keeps the recorded attributes.
    // After a journal loss, that holds only if the data agrees with them.
    if ((keeps_location_ || is_link_promoted_) && has_recorded_first() && id >= summary_->first &&
        ((!context_.history.has_damaged_journal && (summary_->flags & InodeSummary::kOpenForWriting) != 0) ||
         (resolution_.file.size == summary_->size && resolution_.file.truncate_sequence == 0 &&
          !state_.has_larger_clones))) {
      return {.is_head = false};
    }
    const auto found = extents_.find(id);
    return found == extents_.end() ? SnapshotFileSize{} : found->second;
  }

  // A replica lacks old_inodes, so the snapshots that precede its ctime read later attributes. If the
  // ownership has changed, nothing shows whether they had the earlier or the later one.
  void check_replica_attributes() {
    if (!state_.replica || dentry_ == nullptr) return;
    std::span<const SnapId> ids = evidence::select_snap_ids(
        context_.get_realm(resolution_.inode).visible_snap_ids, {get_last_old_inode_id() + 1});
    while (!ids.empty() && context_.get_creation_time(ids.back()) >= state_.replica->ctime)
      ids = ids.first(ids.size() - 1);
    if (ids.empty()) return;
    evidence::insert_snap_ids(inferred_ids_[{resolution_.inode, ""}], ids);
    if (!state_.replica->changes_ownership) return;
    edit_.old_inodes.push_back({.range = {ids.front(), ids.back()}, .resets_ownership = true});
    edit_.oldest_snap_id = ids.front();
  }

  void index_references() {
    for (const evidence::SnapshotReference& reference : state_.references) {
      const std::span<const SnapId> ids = list_snapshots(context_, reference.parent, reference.range);
      evidence::insert_snap_ids(referenced_ids_, ids);
      // A file's remote snapshot dentry may be that of any of its hard links.
      if (reference.remote_type == 0 || resolution_.is_directory())
        primary_copied_until_ = std::max(primary_copied_until_, reference.range.last);
      if (reference.remote_type != 0) evidence::insert_snap_ids(linked_ids_, ids);
      SnapId& last = copied_until_[get_location(reference)];
      last = std::max(last, reference.range.last);
    }
  }

  // The first snapshot after the surviving copies of the dentry at `location`.
  SnapId find_first_uncopied(const EntryLocation& location, bool is_hard_link) const {
    const auto found = copied_until_.find(location);
    return std::max(found == copied_until_.end() ? 0 : found->second,
                    is_hard_link ? 0 : primary_copied_until_) +
           1;
  }

  // Returns the `first` of the inode's own hard link at `location`, or 0.
  SnapId find_link_first(const EntryLocation& location) const {
    for (const RemoteLink& link : resolution_.remote_links) {
      if (get_location(link.claim) == location) return link.first;
    }
    return state_.replaced_link_first;
  }

  void locate_head() {
    if (!placement_.exists) return;
    const SnapId next_id = context_.history.last_snap_id + 1;
    if (placement_.lost_reason) {
      edit_.first = next_id;
      return;
    }
    head_ = {placement_.parent, dentry_ != nullptr ? dentry_->name : resolution_.location->name};
    keeps_location_ = summary_ && *head_ == get_source_location(resolution_);
    if (keeps_location_ && has_recorded_first()) return;
    const SnapId link_first = keeps_location_ ? 0 : find_link_first(*head_);
    const SnapId uncopied = find_first_uncopied(summary_ ? get_source_location(resolution_) : *head_, false);
    if (link_first != 0 && is_valid_first(link_first)) {
      edit_.first = link_first;
      is_link_promoted_ = true;
    } else if (link_first == 0 && has_recorded_first() && uncopied <= summary_->first) {
      // The snapshots survive and the rename's event does not, so the rename is most likely the later one.
      edit_.first = next_id;
      evidence::insert_snap_ids(inferred_ids_[*head_],
                                list_snapshots(context_, head_->parent, {summary_->first}));
    } else {
      edit_.first = std::max(uncopied, cephfs::kFirstSnapId);
      edit_.is_first_inferred = true;
    }
  }

  SnapId get_head_first() const { return edit_.first != 0 ? edit_.first : summary_->first; }

  // Whether the evidence beyond dentries allows the inode to have been in the snapshot.
  bool may_exist_in(SnapId id) const {
    if (resolution_.is_directory()) {
      return placement_.exists && absl::c_binary_search(context_.get_realm(resolution_.inode).snap_ids, id);
    }
    if (state_.purge_context) return absl::c_binary_search(*state_.purge_context, id);
    if (resolution_.is_unlinked_everywhere && summary_ && summary_->link_count <= 0)
      return summary_->versions && absl::c_binary_search(summary_->versions->past_parent_snap_ids, id);
    return (placement_.exists && !resolution_.is_unlinked_everywhere) ||
           get_extent(id).presence == SnapshotFileSize::kPresent;
  }

  // The locations whose dentry the MDS removed itself, in an event or a dirfrag that survives.
  std::set<EntryLocation> list_recorded_removals() const {
    std::set<EntryLocation> locations;
    for (const JournaledRemoval& removal : context_.journaled_removals)
      locations.insert(get_location(removal));
    for (const LinkDecision& decision : context_.decisions) {
      if (decision.kind != LinkDecision::kEvicted && decision.kind != LinkDecision::kSuperseded) continue;
      if (decision.reason == Finding::kUnlinked ||
          (decision.winner && decision.winner->source <= Source::kDentry))
        locations.insert(get_location(decision));
    }
    return locations;
  }

  // Whether the journals have every copy that an MDS made when it removed `link`. Complete ones do, unless
  // the inode is stored at its new location too: then the dirfrag of `link` has lost an update.
  bool is_copy_journaled(const StoredLink& link) const {
    if (context_.history.has_damaged_journal) return false;
    if (keeps_location_ && get_location(link.address) == head_) return true;
    if (!link.is_primary) return resolution_.is_unlinked_everywhere;
    return absl::c_none_of(resolution_.stored_links, [&](const StoredLink& other) {
      return other.is_primary && get_location(other.address) == get_source_location(resolution_);
    });
  }

  void add_view(const EntryLocation& location, SnapId id, View view) {
    if (!may_exist_in(id) || (!view.is_hard_link && !located_ids_.insert(id).second)) return;
    views_[location].emplace(id, view);
    evidence::insert_snap_ids(inferred_ids_[location], {&id, 1});
  }

  // Whether a surviving snapshot dentry takes the place of `link` in snapshot `id`.
  bool is_copied(const StoredLink& link, SnapId id) const {
    return absl::c_any_of(state_.references, [&](const evidence::SnapshotReference& reference) {
      return reference.range.contains(id) &&
             (get_location(reference) == get_location(link.address) ||
              (link.is_primary && (reference.remote_type == 0 || resolution_.is_directory())));
    });
  }

  // A surviving removal or a later copy does not show that the events between `link` and them survive. Each
  // snapshot before the name's next journaled dentry needs a copy.
  void restore_lost_copies(const StoredLink& link, SnapRange range, View view, bool has_recorded_removal) {
    const EntryLocation location = get_location(link.address);
    const auto removal = absl::c_find_if(context_.journaled_removals, [&](const JournaledRemoval& other) {
      return get_location(other) == location;
    });
    SnapId next_first = has_recorded_removal ? 0 : cephfs::kHeadSnapId;
    if (removal != context_.journaled_removals.end()) next_first = removal->next_first;
    if (location == head_) next_first = std::min(next_first, get_head_first());
    for (const SnapId id : list_snapshots(context_, location.parent, range)) {
      if (id < next_first && !is_copied(link, id)) add_view(location, id, view);
    }
  }

  // The copy-on-write of each head dentry that the placement removes or replaces.
  void preserve_removed_dentries() {
    const std::set<EntryLocation> removals = list_recorded_removals();
    std::set<EntryLocation> rewritten_links;
    for (const auto& [parent, remote] : placement_.added_remotes)
      rewritten_links.insert({parent, remote.name});
    const auto preserve_dentry = [&](const EntryLocation& location, SnapRange range, View view) {
      if (removals.contains(location) || rewritten_links.contains(location)) return;
      range.first = std::max(range.first, find_first_uncopied(location, view.is_hard_link));
      if (location == head_) range.last = std::min(range.last, get_head_first() - 1);
      const Realm& realm = context_.get_realm(location.parent);
      // A lost journal may have had the dentry through which a snapshot includes the directory.
      for (const SnapId id : evidence::select_snap_ids(
               context_.history.has_damaged_journal ? realm.snap_ids : realm.visible_snap_ids, range)) {
        add_view(location, id, view);
      }
    };
    if (summary_ && !keeps_location_)
      preserve_dentry(get_source_location(resolution_), {summary_->first}, {&resolution_.source});
    stored_sources_.reserve(placement_.removed_links.size());
    for (const StoredLink& link : placement_.removed_links) {
      if (is_copy_journaled(link)) continue;
      const EntryLocation location = get_location(link.address);
      const bool is_source = link.address == resolution_.source.address;
      const SnapRange range{
          link.first, link.is_primary && summary_ && !is_source ? summary_->first - 1 : cephfs::kHeadSnapId};
      const View view{
          is_source ? &resolution_.source : &stored_sources_.emplace_back(DentrySource{link.address}),
          !link.is_primary};
      if (!is_source) preserve_dentry(location, range, view);
      if (context_.history.has_damaged_journal && !rewritten_links.contains(location))
        restore_lost_copies(link, range, view, removals.contains(location));
    }
  }

  // A primary snapshot dentry locates the inode at every id in its range, also those of other realms.
  bool has_primary_copy(SnapId id) const {
    return absl::c_any_of(state_.references, [&](const evidence::SnapshotReference& reference) {
      return reference.remote_type == 0 && reference.range.contains(id);
    });
  }

  // A directory keeps its `first` until it is renamed, so its present location is no evidence for earlier
  // snapshots. A link from inside its own subtree would be a cycle, on which a client overflows its stack.
  bool may_restore_directory(const EntryLocation& location, SnapId id) const {
    return !(summary_ && location == get_source_location(resolution_)) &&
           absl::c_binary_search(context_.get_realm(location.parent).visible_snap_ids, id) &&
           !context_.may_be_below(location.parent, resolution_.inode, id);
  }

  // Rebuilds the snapshot dentries of lost dirfrags from backtraces. An intact dirfrag proves their absence.
  void restore_lost_dentries() {
    const auto restore_dentry = [&](const EntryLocation& location, SnapRange range) {
      if (!context_.get_realm(location.parent).has_lost_entries ||
          !cephfs::is_valid_dentry_name(location.name) || (edit_.is_first_inferred && location == head_)) {
        return;
      }
      if (has_recorded_first()) range.last = std::min(range.last, summary_->first - 1);
      for (const SnapId id : list_snapshots(context_, location.parent, range)) {
        if (absl::c_binary_search(referenced_ids_, id) || has_primary_copy(id) ||
            get_extent(id).presence == SnapshotFileSize::kAbsent || !may_exist_in(id) ||
            (resolution_.is_directory() && !may_restore_directory(location, id)) ||
            !located_ids_.insert(id).second) {
          continue;
        }
        views_[location].emplace(id, View{});
        evidence::insert_snap_ids(inferred_ids_[location], {&id, 1});
      }
    };
    // A file's backtrace keeps a directory's old name indefinitely, so it does not date the rename.
    if (edit_.is_first_inferred && resolution_.is_directory()) return;
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_dentry(get_location(backtrace), backtrace.range);
    if (edit_.is_first_inferred) return;
    for (const Claim& claim : resolution_.claims)
      restore_dentry(get_location(claim), {state_.oldest_snap_id});
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_dentry(get_location(backtrace), {state_.oldest_snap_id});
  }

  void infer_head_first() {
    if (!located_ids_.empty()) edit_.first = std::max(edit_.first, *located_ids_.rbegin() + 1);
    for (const SnapId id : list_snapshots(context_, head_->parent, {edit_.first})) {
      if (get_extent(id).presence == SnapshotFileSize::kAbsent) edit_.first = id + 1;
    }
    if (summary_)
      evidence::insert_snap_ids(inferred_ids_[*head_],
                                list_snapshots(context_, head_->parent, {edit_.first}));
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
    // As in get_extent, although the file has lost its name.
    if (has_attributes && resolution_.is_unlinked_everywhere && !context_.history.has_damaged_journal &&
        (summary_->flags & InodeSummary::kOpenForWriting) != 0) {
      return version;
    }
    const SnapshotFileSize extent = get_extent(id);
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
    return keeps_location_ && (summary_->flags & InodeSummary::kOpenForWriting) != 0 && summary_->versions &&
           summary_->versions->parent_since != 0;
  }

  // Like the MDS, keeps old attributes inside an inode that remote dentries refer to, and otherwise in
  // primary snapshot dentries.
  void plan_versions() {
    if (head_)
      evidence::insert_snap_ids(shown_ids_, list_snapshots(context_, head_->parent, {get_head_first()}));
    for (const RemoteLink& link : resolution_.remote_links) {
      evidence::insert_snap_ids(linked_ids_, list_snapshots(context_, link.claim.parent,
                                                            {is_valid_first(link.first) ? link.first : 0}));
    }
    for (const auto& [location, views] : views_) {
      for (const auto& [id, view] : views) {
        if (view.is_hard_link) evidence::insert_snap_ids(linked_ids_, {&id, 1});
      }
    }
    const bool uses_old_inodes = dentry_ != nullptr && (resolution_.is_directory() || !linked_ids_.empty() ||
                                                        get_last_old_inode_id() != 0 || is_link_promoted_ ||
                                                        is_open_file_with_realm());
    const SnapId first_uncopied_id = get_last_old_inode_id() + 1;
    // From here on, the attributes of the head dentry can serve a snapshot. A promoted link shows them
    // earlier.
    const SnapId first_id = std::max(is_link_promoted_ ? std::min(edit_.first, summary_ ? summary_->first : 0)
                                     : has_recorded_first() ? summary_->first
                                                            : 0,
                                     first_uncopied_id);
    if (uses_old_inodes) {
      evidence::insert_snap_ids(shown_ids_, linked_ids_);
      evidence::insert_snap_ids(shown_ids_, SnapIds(located_ids_.lower_bound(first_id), located_ids_.end()));
    }
    // The event of a rename or an unlink has the new `first`, but not the old_inode that the MDS made for the
    // remote snapshot dentries. Without it they follow the head, and the MDS purges the inode with its last
    // name.
    for (const SnapId id : list_outdated_snapshots(uses_old_inodes ? first_uncopied_id : first_id)) {
      has_missing_old_inodes_ |= has_recorded_first() && id < summary_->first;
      if (!uses_old_inodes) {
        views_[*head_].emplace(id, View{summary_ ? &resolution_.source : nullptr});
        edit_.first = id + 1;
      } else if (const OldInodeEdit version = choose_version(id, summary_.has_value());
                 edit_.old_inodes.empty() || !try_extend_version(edit_.old_inodes.back(), version)) {
        edit_.old_inodes.push_back(version);
      }
    }
    if (head_ && changes_data(resolution_)) {
      for (const SnapId id : evidence::select_snap_ids(shown_ids_, {first_id})) {
        if (choose_version(id, true).file) evidence::insert_snap_ids(inferred_ids_[*head_], {&id, 1});
      }
    }
    for (const auto& [location, views] : views_) {
      add_snapshot_dentries(location, views, [&](SnapId id, const View& view) {
        return placement_.exists && (view.is_hard_link || resolution_.is_directory() ||
                                     has_recorded_old_inode(id) || (uses_old_inodes && id >= first_id));
      });
    }
  }

  // The old_inodes of a file start with its first hard link or realm. Earlier snapshots would read the head.
  bool has_recorded_old_inode(SnapId id) const {
    return summary_ && summary_->versions &&
           absl::c_any_of(summary_->versions->old_inodes, [&](const evidence::OldInodeSummary& old_inode) {
             return old_inode.range.contains(id);
           });
  }

  // Those of shown_ids_ from `first_id` on that the repaired head attributes cannot serve.
  std::span<const SnapId> list_outdated_snapshots(SnapId first_id) const {
    if (dentry_ == nullptr || (resolution_.is_directory() && !summary_)) return {};
    std::span<const SnapId> ids = evidence::select_snap_ids(shown_ids_, {first_id});
    // Other dentries of its name may raise an inferred `first`, which must not affect its hard links.
    if (edit_.is_first_inferred && !linked_ids_.empty()) return ids;
    // The MDS stores an old_inode when it reintegrates a stray or recovers a file. The journal event of a
    // later unlink lacks the old_inode that the unlink makes, so without a stored one, a failover purges the
    // snapshots' file. It also makes the MDS copy later changes into old_inodes, where remote snapshot
    // dentries find them.
    if (is_link_promoted_ || is_open_file_with_realm()) return ids;
    const bool follows_data = !summary_ || changes_data(resolution_);
    while (!ids.empty() && ids.back() >= get_head_first() &&
           (!follows_data || get_extent(ids.back()).is_head))
      ids = ids.first(ids.size() - 1);
    return ids;
  }

  void add_snapshot_dentries(const EntryLocation& location, const std::map<SnapId, View>& views,
                             absl::FunctionRef<bool(SnapId, const View&)> is_remote) {
    const View* previous = nullptr;
    for (const SnapId id :
         list_snapshots(context_, location.parent, {views.begin()->first, views.rbegin()->first})) {
      const auto found = views.find(id);
      if (found == views.end()) {
        previous = nullptr;
        continue;
      }
      const View& view = found->second;
      SnapshotCopy copy = make_copy(location, id, view, is_remote(id, view));
      // The MDS cannot load two primary dentries with the same inode and `last`.
      if (view.is_hard_link && !copy.is_remote) {
        evidence::insert_snap_ids(result_.incomplete_snap_ids, {&id, 1});
        continue;
      }
      has_remote_copies_ |= copy.is_remote;
      evidence::insert_snap_ids(copied_ids_, {&id, 1});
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

  SnapshotCopy make_copy(const EntryLocation& location, SnapId id, const View& view, bool is_remote) const {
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
        !is_global && (dentry_->link_count > std::max(summary_ ? summary_->link_count : 0, 1) ||
                       context_.may_have_lost_subvolume);
    SnapIds required =
        resolution_.is_directory() ? context_.get_realm(resolution_.inode).snap_ids : shown_ids_;
    for (const SnapIds* ids : {&referenced_ids_, &linked_ids_, &copied_ids_})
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
    // The event of a rename lacks the oldest_snap from which a later unlink takes the snapshots to keep.
    if (!referenced_ids_.empty())
      edit_.oldest_snap_id = std::min(edit_.oldest_snap_id, referenced_ids_.front());
    // The MDS discards an old_inode that serves no snapshot of the realm.
    if (keeps_location_ && !edit_.joins_global_realm && !has_remote_copies_ && !has_missing_old_inodes_ &&
        list_snapshots_outside_realm(context_, resolution_).empty()) {
      return;
    }
    const std::span<const SnapId> inherited =
        head_ ? list_snapshots(context_, head_->parent, {parent_since}) : std::span<const SnapId>();
    const bool is_inherited = resolution_.is_directory() ? absl::c_equal(inherited, required)
                                                         : absl::c_includes(inherited, required) &&
                                                               !has_remote_copies_ && !is_global;
    if (!is_inherited || edit_.joins_global_realm) edit_.realm_snap_ids = std::move(required);
  }

  void add_finding(const EntryLocation& location, Finding finding, std::span<const SnapId> ids,
                   SnapIds& affected_ids) {
    if (ids.empty()) return;
    evidence::insert_snap_ids(affected_ids, ids);
    result_.findings.push_back({location.parent,
                                location.name,
                                {.inode = resolution_.inode, .file_type = resolution_.file_type},
                                {{finding, fmt::format("snapshots {}", fmt::join(ids, ", "))}}});
  }

  // Only a lost journal entry can have had a dentry of an unstored directory, or a path to the directory in a
  // snapshot that does not show it.
  void report_lost_entries() {
    const EntryLocation location{resolution_.inode, ""};
    const Realm& realm = context_.get_realm(resolution_.inode);
    SnapIds lost_ids;
    for (const SnapId id :
         evidence::select_snap_ids(realm.snap_ids, {has_recorded_first() ? state_.oldest_snap_id : 0})) {
      if (!state_.is_unstored && absl::c_binary_search(realm.visible_snap_ids, id)) {
        lost_ids.push_back(id);
      } else if (context_.history.has_damaged_journal) {
        evidence::insert_snap_ids(inferred_ids_[location], {&id, 1});
      }
    }
    add_finding(location, Finding::kSnapshotEntriesLost, lost_ids, result_.incomplete_snap_ids);
  }

  // A clone also lists the snapshots of other directories if the file had hard links, so it proves no loss.
  void report_unnamed_clones() {
    SnapIds ids;
    for (const auto& [id, extent] : extents_) ids.push_back(id);
    add_finding({}, Finding::kSnapshotEntryInferred, ids, result_.uncertain_snap_ids);
  }

  void report_losses() {
    if (placement_.exists && state_.has_lost_entries) report_lost_entries();
    for (const auto& [location, ids] : inferred_ids_)
      add_finding(location, Finding::kSnapshotEntryInferred, ids, result_.uncertain_snap_ids);
    if (state_.is_unnamed) report_unnamed_clones();
    // The head path may be that of an intact file, which the operator must not restore.
    for (const auto& [location, ids] : find_absent_clones(context_, resolution_, placement_))
      add_finding({location.parent, ".snap/*/" + location.name}, Finding::kDataUncertain, ids,
                  result_.uncertain_snap_ids);
    if (!placement_.exists) return;
    for (const FindingNote& note : placement_.link.findings.notes) {
      const audit::Severity severity = audit::get_finding_info(note.finding).severity;
      if (note.finding == Finding::kSnapshotRestored) {
        for (const cephfs::SnapInfo& snapshot : resolution_.directory.restored_snapshots)
          evidence::insert_snap_ids(result_.uncertain_snap_ids, {&snapshot.id, 1});
      } else if (note.finding == Finding::kMtimeUncertain) {
        add_snapshots_with_head_attributes(result_.uncertain_snap_ids);
      } else if (severity == audit::Severity::kLost) {
        add_affected_snapshots(result_.incomplete_snap_ids);
      } else if (severity == audit::Severity::kReview) {
        add_affected_snapshots(result_.uncertain_snap_ids);
      }
    }
  }

  SnapIds list_visible_snapshots() const {
    if (resolution_.is_directory()) return context_.get_realm(resolution_.inode).visible_snap_ids;
    SnapIds ids;
    const auto add_dentry = [&](InodeNumber parent, SnapRange range) {
      evidence::insert_snap_ids(
          ids, evidence::select_snap_ids(context_.get_realm(parent).visible_snap_ids, range));
    };
    for (const evidence::SnapshotReference& reference : state_.references)
      add_dentry(reference.parent, reference.range);
    // The snapshots of a link that the MDS has removed are those of its snapshot dentry.
    const std::set<EntryLocation> removals = list_recorded_removals();
    for (const RemoteLink& link : resolution_.remote_links) {
      if (!removals.contains(get_location(link.claim)))
        add_dentry(link.claim.parent, {is_valid_first(link.first) ? link.first : 0});
    }
    if (head_) add_dentry(head_->parent, {});
    if (summary_) add_dentry(get_source_location(resolution_).parent, {});
    for (const auto& [location, views] : views_) add_dentry(location.parent, {});
    return ids;
  }

  // A loss does not affect a snapshot in which no path leads to the inode. If a lost journal entry may have
  // had such a path, the snapshot is uncertain.
  void discard_invisible_snapshots() {
    if (result_.incomplete_snap_ids.empty() && result_.uncertain_snap_ids.empty()) return;
    const SnapIds visible_ids = list_visible_snapshots();
    const auto is_invisible = [&](SnapId id) { return !absl::c_binary_search(visible_ids, id); };
    if (context_.history.has_damaged_journal) {
      evidence::insert_snap_ids(result_.uncertain_snap_ids, result_.incomplete_snap_ids);
    } else {
      std::erase_if(result_.uncertain_snap_ids, is_invisible);
    }
    std::erase_if(result_.incomplete_snap_ids, is_invisible);
  }

  // Adds the snapshots that a finding about the head inode applies to as well.
  void add_affected_snapshots(SnapIds& ids) const {
    evidence::insert_snap_ids(ids, shown_ids_);
    evidence::insert_snap_ids(ids, linked_ids_);
    evidence::insert_snap_ids(ids, copied_ids_);
    // Primary snapshot dentries have their own attributes, but share the objects.
    if (summary_) evidence::insert_snap_ids(ids, referenced_ids_);
    if (resolution_.is_directory())
      evidence::insert_snap_ids(ids, list_snapshots(context_, resolution_.inode));
  }

  // Likewise, but without the snapshots for which the MDS has copied the attributes.
  void add_snapshots_with_head_attributes(SnapIds& ids) const {
    SnapIds affected_ids;
    add_affected_snapshots(affected_ids);
    const SnapId first =
        has_recorded_first() ? std::max(summary_->first, evidence::get_last_old_inode_id(*summary_) + 1) : 0;
    evidence::insert_snap_ids(ids, evidence::select_snap_ids(affected_ids, {first}));
  }

  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_;
  const SnapshotState& state_;
  const SnapshotFileSizes& extents_;
  const Placement& placement_;
  PutPrimary* dentry_;  // Null if the primary dentry is not written.

  std::optional<EntryLocation> head_;  // Absent if the inode is in lost+found or does not exist.
  bool keeps_location_ = false;        // head_ is where the attributes were.
  bool is_link_promoted_ = false;      // head_ was a hard link of the inode.
  // The highest `last` of the surviving snapshot dentries: by location, and of copies of the primary dentry.
  std::map<EntryLocation, SnapId> copied_until_;
  SnapId primary_copied_until_ = 0;
  SnapIds referenced_ids_;        // The snapshots that surviving snapshot dentries show the inode to.
  SnapIds linked_ids_;            // Those that reach the inode through a remote dentry.
  SnapIds shown_ids_;             // Those that read their attributes from the inode's primary dentry.
  SnapIds copied_ids_;            // Those that get a new snapshot dentry.
  std::set<SnapId> located_ids_;  // Those for which views_ has the primary link.
  std::map<EntryLocation, std::map<SnapId, View>> views_;
  std::map<EntryLocation, SnapIds> inferred_ids_;
  std::vector<DentrySource> stored_sources_;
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
