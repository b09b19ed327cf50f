#include "rules/snapshots/snapshot_table.h"

#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

class TableBuilder {
 public:
  TableBuilder(const SnapshotContext& context, const Resolution& resolution, const SnapshotFileSizes& sizes,
               const Placement& placement)
      : context_(context), resolution_(resolution), placement_(placement), table_{.sizes = &sizes} {}

  SnapshotTable build_table() {
    index_references();
    locate_head();
    if (keeps_recorded_size()) table_.first_recorded_size_id = summary_->first;
    preserve_removed_dentries();
    restore_lost_dentries();
    if (table_.is_first_inferred) infer_head_first();
    return std::move(table_);
  }

 private:
  // When an MDS recovers a file that was open for writing, every snapshot keeps the recorded attributes.
  // After a journal loss, that holds only if the data agrees with them.
  bool keeps_recorded_size() const {
    return (table_.keeps_location || table_.is_link_promoted) && has_recorded_first(context_, resolution_) &&
           ((!context_.history.has_damaged_journal &&
             (summary_->flags & InodeSummary::kOpenForWriting) != 0) ||
            (resolution_.file.size == summary_->size && resolution_.file.truncate_sequence == 0));
  }

  void index_references() {
    for (const evidence::SnapshotReference& reference : state_.references) {
      const std::span<const SnapId> ids = list_snapshots(context_, reference.parent, reference.range);
      evidence::insert_snap_ids(table_.referenced_ids, ids);
      // A file's remote snapshot dentry may be that of any of its hard links.
      if (reference.remote_type == 0 || resolution_.is_directory())
        primary_copied_until_ = std::max(primary_copied_until_, reference.range.last);
      if (reference.remote_type != 0) evidence::insert_snap_ids(table_.linked_ids, ids);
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
      table_.head_first = next_id;
      return;
    }
    table_.head = {placement_.parent,
                   placement_.link.dentry ? placement_.link.dentry->name : resolution_.location->name};
    table_.keeps_location = summary_ && *table_.head == get_source_location(resolution_);
    if (table_.keeps_location && has_recorded_first(context_, resolution_)) return;
    const SnapId link_first = table_.keeps_location ? 0 : find_link_first(*table_.head);
    const SnapId uncopied =
        find_first_uncopied(summary_ ? get_source_location(resolution_) : *table_.head, false);
    if (link_first != 0 && link_first <= context_.history.max_first) {
      table_.head_first = link_first;
      table_.is_link_promoted = true;
    } else if (link_first == 0 && has_recorded_first(context_, resolution_) && uncopied <= summary_->first) {
      // The snapshots survive and the rename's event does not, so the rename is most likely the later one.
      table_.head_first = next_id;
      evidence::insert_snap_ids(table_.inferred_ids[*table_.head],
                                list_snapshots(context_, table_.head->parent, {summary_->first}));
    } else {
      table_.head_first = std::max(uncopied, cephfs::kFirstSnapId);
      table_.is_first_inferred = true;
    }
  }

  SnapId get_head_first() const { return table_.head_first != 0 ? table_.head_first : summary_->first; }

  // Whether the evidence beyond dentries allows the inode to have been in the snapshot.
  bool may_exist_in(SnapId id) const {
    if (resolution_.is_directory()) {
      return placement_.exists && absl::c_binary_search(context_.get_realm(resolution_.inode).snap_ids, id);
    }
    if (state_.purge_context) return absl::c_binary_search(*state_.purge_context, id);
    if (resolution_.is_unlinked_everywhere && summary_ && summary_->link_count <= 0)
      return summary_->versions && absl::c_binary_search(summary_->versions->past_parent_snap_ids, id);
    return (placement_.exists && !resolution_.is_unlinked_everywhere) ||
           table_.get_size(id).presence == SnapshotFileSize::kPresent;
  }

  // The locations whose dentry the MDS removed itself, in an event or a dirfrag that survives.
  std::set<EntryLocation> list_recorded_removals() const {
    std::set<EntryLocation> locations(context_.journaled_removals.begin(), context_.journaled_removals.end());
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
    if (table_.keeps_location && get_location(link.address) == table_.head) return true;
    if (!link.is_primary) return resolution_.is_unlinked_everywhere;
    return absl::c_none_of(resolution_.stored_links, [&](const StoredLink& other) {
      return other.is_primary && get_location(other.address) == get_source_location(resolution_);
    });
  }

  // The copy-on-write of each head dentry that the placement removes or replaces.
  void preserve_removed_dentries() {
    std::set<EntryLocation> skipped = list_recorded_removals();
    for (const auto& [parent, remote] : placement_.added_remotes) skipped.insert({parent, remote.name});
    const auto preserve_dentry = [&](const EntryLocation& location, SnapRange range, SnapshotLocation view) {
      if (skipped.contains(location)) return;
      range.first = std::max(range.first, find_first_uncopied(location, view.is_hard_link));
      if (location == table_.head) range.last = std::min(range.last, get_head_first() - 1);
      const Realm& realm = context_.get_realm(location.parent);
      // A lost journal may have had the dentry through which a snapshot includes the directory.
      for (const SnapId id : evidence::select_snap_ids(
               context_.history.has_damaged_journal ? realm.snap_ids : realm.visible_snap_ids, range)) {
        if (!may_exist_in(id) || (!view.is_hard_link && !table_.located_ids.insert(id).second)) continue;
        table_.locations[location].emplace(id, view);
        evidence::insert_snap_ids(table_.inferred_ids[location], {&id, 1});
      }
    };
    if (summary_ && !table_.keeps_location)
      preserve_dentry(get_source_location(resolution_), {summary_->first}, {&resolution_.source});
    table_.stored_sources.reserve(placement_.removed_links.size());
    for (const StoredLink& link : placement_.removed_links) {
      if (link.address == resolution_.source.address || is_copy_journaled(link)) continue;
      preserve_dentry(get_location(link.address),
                      {link.first, link.is_primary && summary_ ? summary_->first - 1 : cephfs::kHeadSnapId},
                      {&table_.stored_sources.emplace_back(DentrySource{link.address}), !link.is_primary});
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
          !cephfs::is_valid_dentry_name(location.name) ||
          (table_.is_first_inferred && location == table_.head)) {
        return;
      }
      if (has_recorded_first(context_, resolution_)) range.last = std::min(range.last, summary_->first - 1);
      for (const SnapId id : list_snapshots(context_, location.parent, range)) {
        if (absl::c_binary_search(table_.referenced_ids, id) || has_primary_copy(id) ||
            table_.get_size(id).presence == SnapshotFileSize::kAbsent || !may_exist_in(id) ||
            (resolution_.is_directory() && !may_restore_directory(location, id)) ||
            !table_.located_ids.insert(id).second) {
          continue;
        }
        table_.locations[location].emplace(id, SnapshotLocation{});
        evidence::insert_snap_ids(table_.inferred_ids[location], {&id, 1});
      }
    };
    // A file's backtrace keeps a directory's old name indefinitely, so it does not date the rename.
    if (table_.is_first_inferred && resolution_.is_directory()) return;
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_dentry(get_location(backtrace), backtrace.range);
    if (table_.is_first_inferred) return;
    for (const Claim& claim : resolution_.claims)
      restore_dentry(get_location(claim), {state_.oldest_snap_id});
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_dentry(get_location(backtrace), {state_.oldest_snap_id});
  }

  void infer_head_first() {
    if (!table_.located_ids.empty())
      table_.head_first = std::max(table_.head_first, *table_.located_ids.rbegin() + 1);
    for (const SnapId id : list_snapshots(context_, table_.head->parent, {table_.head_first})) {
      if (table_.get_size(id).presence == SnapshotFileSize::kAbsent) table_.head_first = id + 1;
    }
    if (summary_)
      evidence::insert_snap_ids(table_.inferred_ids[*table_.head],
                                list_snapshots(context_, table_.head->parent, {table_.head_first}));
  }

  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_ = resolution_.summary;
  const SnapshotState& state_ = resolution_.snapshots;
  const Placement& placement_;
  // The highest `last` of the surviving snapshot dentries: by location, and of copies of the primary dentry.
  std::map<EntryLocation, SnapId> copied_until_;
  SnapId primary_copied_until_ = 0;
  SnapshotTable table_;
};

}  // namespace

SnapshotFileSize SnapshotTable::get_size(SnapId id) const {
  if (first_recorded_size_id && id >= *first_recorded_size_id) return {.is_head = false};
  const auto found = sizes->find(id);
  return found == sizes->end() ? SnapshotFileSize{} : found->second;
}

SnapshotTable infer_snapshot_table(const SnapshotContext& context, const Resolution& resolution,
                                   const SnapshotFileSizes& sizes, const Placement& placement) {
  if (cephfs::is_base_inode(resolution.inode) || cephfs::is_private_directory(resolution.inode))
    return {.sizes = &sizes};
  return TableBuilder(context, resolution, sizes, placement).build_table();
}

}  // namespace nsrebuild::rules
