#include "rules/snapshots/snapshot_entries.h"

#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

// A surviving head dentry that the placement removes or replaces.
struct RemovedDentry {
  EntryLocation location;
  SnapId first = 0;
  View view;
  bool is_stored = false;  // Otherwise only a journal has it.
};

class EntryLocator {
 public:
  explicit EntryLocator(InodeSnapshots& inode)
      : inode_(inode),
        context_(inode.context),
        resolution_(inode.resolution),
        summary_(resolution_.summary),
        state_(resolution_.snapshots),
        placement_(inode.placement),
        entries_(inode.entries) {
    for (const auto& [parent, remote] : placement_.added_remotes)
      rewritten_links_.insert({parent, remote.name});
  }

  void locate_entries() {
    index_links();
    locate_head();
    for (const RemovedDentry& dentry : list_removed_dentries()) preserve_dentry(dentry);
    for (const OutdatedDentry& dentry : state_.outdated_dentries) preserve_outdated_dentry(dentry);
    restore_lost_dentries();
    if (entries_.is_first_inferred) infer_head_first();
    report_rename_destinations();
  }

 private:
  void index_links() {
    for (const evidence::SnapshotReference& reference : state_.references) {
      const std::span<const SnapId> ids = list_snapshots(context_, reference.parent, reference.range);
      evidence::insert_snap_ids(entries_.referenced_ids, ids);
      if (reference.remote_type != 0) evidence::insert_snap_ids(entries_.linked_ids, ids);
    }
    for (const RemoteLink& link : resolution_.remote_links) {
      evidence::insert_snap_ids(
          entries_.linked_ids,
          list_snapshots(context_, link.claim.parent, {inode_.is_valid_first(link.first) ? link.first : 0}));
    }
  }

  // Whether `reference` replaces the inode's dentry at `location` in its snapshots. A file's remote snapshot
  // dentry may be that of any of its hard links.
  bool is_copy_of(const evidence::SnapshotReference& reference, const EntryLocation& location,
                  bool is_hard_link) const {
    return get_entry_location(reference) == location ||
           (!is_hard_link && (reference.remote_type == 0 || resolution_.is_directory()));
  }

  // The first snapshot after the surviving copies of the primary dentry at `location`.
  SnapId find_first_uncopied(const EntryLocation& location) const {
    SnapId last = 0;
    for (const evidence::SnapshotReference& reference : state_.references) {
      if (is_copy_of(reference, location, false)) last = std::max(last, reference.range.last);
    }
    return last + 1;
  }

  // Most inodes need no lookup, so the first one builds the index.
  const RemoteLink* find_link(const EntryLocation& location) const {
    if (!links_) {
      links_.emplace();
      for (const RemoteLink& link : resolution_.remote_links)
        links_->add_record(link.claim.parent, link.claim.name, link);
    }
    return links_->find_record(location, [](const RemoteLink&) { return true; });
  }

  // Returns the `first` of the inode's own hard link at `location`, or 0.
  SnapId find_link_first(const EntryLocation& location) const {
    const RemoteLink* link = find_link(location);
    return link != nullptr ? link->first : state_.replaced_link_first;
  }

  bool is_rename_dated() const {
    return state_.destination_first != 0 && inode_.is_valid_first(state_.destination_first);
  }

  void locate_head() {
    if (!placement_.exists) return;
    const SnapId next_id = context_.history.last_snap_id + 1;
    if (placement_.lost_reason) {
      entries_.new_first = next_id;
      return;
    }
    const std::optional<PutPrimary>& dentry = placement_.link.dentry;
    const EntryLocation& head = entries_.head.emplace(
        EntryLocation{placement_.parent, dentry ? dentry->name : resolution_.location->name});
    entries_.keeps_location = summary_ && head == get_source_location(resolution_);
    if (entries_.keeps_location && inode_.has_recorded_first()) return;
    const SnapId link_first = entries_.keeps_location ? 0 : find_link_first(head);
    const SnapId uncopied = find_first_uncopied(summary_ ? get_source_location(resolution_) : head);
    if (link_first != 0 && inode_.is_valid_first(link_first)) {
      entries_.new_first = link_first;
      entries_.is_link_promoted = true;
    } else if (link_first == 0 && is_rename_dated()) {
      entries_.new_first = std::max(state_.destination_first, uncopied);
    } else if (link_first == 0 && inode_.has_recorded_first() && uncopied <= summary_->first) {
      // The snapshots survive and the rename's event does not, so the rename is most likely the later one.
      entries_.new_first = next_id;
      add_uncertain_ids(head, list_snapshots(context_, head.parent, {summary_->first}));
    } else {
      entries_.new_first = std::max(uncopied, cephfs::kFirstSnapId);
      entries_.is_first_inferred = true;
    }
  }

  void add_uncertain_ids(const EntryLocation& location, std::span<const SnapId> ids) {
    evidence::insert_snap_ids(entries_.uncertain_ids[location], ids);
  }

  // Whether the evidence beyond dentries allows the inode to have been in the snapshot.
  bool may_exist_in(SnapId id) const {
    if (resolution_.is_directory()) {
      return placement_.exists && absl::c_binary_search(context_.get_realm(resolution_.inode).snap_ids, id);
    }
    if (state_.purge_context) return absl::c_binary_search(*state_.purge_context, id);
    if (resolution_.is_unlinked_everywhere && summary_ && summary_->link_count <= 0)
      return summary_->versions && absl::c_binary_search(summary_->versions->past_parent_snap_ids, id);
    return (placement_.exists && !resolution_.is_unlinked_everywhere) ||
           inode_.get_file_size(id).presence == SnapshotFileSize::kPresent;
  }

  // Returns false if the snapshot has the primary link at another location.
  bool try_add_view(const EntryLocation& location, SnapId id, View view) {
    if (!view.is_hard_link && !entries_.located_ids.insert(id).second) return false;
    if (view.is_hard_link) evidence::insert_snap_ids(entries_.linked_ids, {&id, 1});
    entries_.views[location].emplace(id, view);
    add_uncertain_ids(location, {&id, 1});
    return true;
  }

  // The dentry with the newest attributes comes first, because a snapshot has only one primary link.
  std::vector<RemovedDentry> list_removed_dentries() {
    std::vector<RemovedDentry> dentries;
    if (summary_ && !entries_.keeps_location) {
      dentries.push_back({get_source_location(resolution_), summary_->first, View{&resolution_.source},
                          resolution_.source.address.has_value()});
    }
    for (const StoredLink& link : placement_.removed_links) {
      if (link.address == resolution_.source.address || is_copy_journaled(link)) continue;
      const View view{&entries_.addresses.emplace_back(DentrySource{link.address}), !link.is_primary};
      dentries.push_back({get_entry_location(link.address), link.first, view, true});
    }
    for (const RemoteLink& link : resolution_.remote_links) {
      if (count_stored_links(resolution_, link.claim, false) == 0 &&
          (context_.history.has_damaged_journal || placement_.lost_reason)) {
        const View view{&entries_.addresses.emplace_back(link.get_source()), true};
        dentries.push_back({get_entry_location(link.claim), link.first, view});
      }
    }
    return dentries;
  }

  // Whether the journals have every copy that an MDS made when it removed `link`. Complete ones do, unless
  // the inode is stored at its new location too: then the dirfrag of `link` has lost an update.
  bool is_copy_journaled(const StoredLink& link) const {
    if (context_.history.has_damaged_journal) return false;
    if (entries_.keeps_location && get_entry_location(link.address) == entries_.head) return true;
    if (!link.is_primary) return resolution_.is_unlinked_everywhere;
    return absl::c_none_of(resolution_.stored_links, [&](const StoredLink& other) {
      return other.is_primary && get_entry_location(other.address) == get_source_location(resolution_);
    });
  }

  // Returns the first snapshot id for which a surviving record replaces `dentry`. After a journal loss, a
  // removal does not show that the events before it survive, and with them the copies that the MDS made.
  SnapId find_successor_first(const RemovedDentry& dentry) const {
    const EntryLocation& location = dentry.location;
    const bool is_rewritten = rewritten_links_.contains(location);
    const JournaledRemoval* removal = inode_.find_journaled_removal(location);
    if (!context_.history.has_damaged_journal) {
      if (is_rewritten || inode_.is_removal_recorded(location)) return 0;
    } else if (!dentry.is_stored && removal == nullptr && inode_.is_removal_recorded(location)) {
      return 0;
    }
    SnapId first = removal != nullptr ? removal->next_first : cephfs::kHeadSnapId;
    if (is_rewritten) {
      const SnapId link_first = find_link_first(location);
      first = std::min(first, inode_.is_valid_first(link_first) ? link_first : 0);
    }
    if (location == entries_.head) first = std::min(first, inode_.get_head_first());
    if (!summary_ || dentry.view.is_hard_link) return first;
    if (dentry.view.source != &resolution_.source)
      first = std::min({first, summary_->first, find_next_stored_first(dentry)});
    if (is_rename_dated() && !entries_.is_link_promoted) first = std::min(first, state_.destination_first);
    for (const OutdatedDentry& outdated : state_.outdated_dentries) {
      if (outdated.location != dentry.location && outdated.range.first > dentry.first)
        first = std::min(first, outdated.range.first);
    }
    return first;
  }

  // Returns the `first` of the oldest stored primary dentry that is newer than the primary `dentry`.
  SnapId find_next_stored_first(const RemovedDentry& dentry) const {
    const auto get_version = [&](const EntryLocation& location) {
      const auto found = absl::c_find_if(resolution_.claims, [&](const Claim& claim) {
        return claim.source == Source::kDentry && get_entry_location(claim) == location;
      });
      return found == resolution_.claims.end() ? 0 : found->version;
    };
    const std::pair age(dentry.first, get_version(dentry.location));
    SnapId first = cephfs::kHeadSnapId;
    for (const StoredLink& link : resolution_.stored_links) {
      if (link.is_primary && std::pair(link.first, get_version(get_entry_location(link.address))) > age)
        first = std::min(first, link.first);
    }
    return first;
  }

  // Whether a surviving snapshot dentry replaces the inode's dentry at `location` in the snapshot `id`.
  bool has_copy(const EntryLocation& location, SnapId id, bool is_hard_link) const {
    const auto is_copy = [&](const evidence::SnapshotReference& reference) {
      return reference.range.contains(id) && is_copy_of(reference, location, is_hard_link);
    };
    return is_hard_link ? references_.find_record(location, is_copy) != nullptr
                        : absl::c_any_of(state_.references, is_copy);
  }

  // No snapshot loses an entry whose stored dentry survived: until a surviving record replaces the dentry,
  // each snapshot of its directory gets a copy of it, or else a finding.
  void preserve_dentry(const RemovedDentry& dentry) {
    const SnapId successor_first = find_successor_first(dentry);
    if (successor_first <= dentry.first) return;
    const Realm& realm = context_.get_realm(dentry.location.parent);
    // A lost journal may have had the dentry through which a snapshot includes the directory.
    for (const SnapId id : evidence::select_snap_ids(
             context_.history.has_damaged_journal ? realm.snap_ids : realm.visible_snap_ids,
             {dentry.first, successor_first - 1})) {
      if (has_copy(dentry.location, id, dentry.view.is_hard_link)) continue;
      if (may_exist_in(id) && try_add_view(dentry.location, id, dentry.view)) continue;
      if (!dentry.is_stored || !absl::c_binary_search(realm.visible_snap_ids, id)) continue;
      add_uncertain_ids(dentry.location, {&id, 1});
      evidence::insert_snap_ids(entries_.dropped_ids, {&id, 1});
    }
  }

  // An intact dirfrag that was stored after the MDS replaced `dentry` has every copy of it.
  bool is_replacement_stored(const OutdatedDentry& dentry) const {
    const EntryLocation& location = dentry.location;
    const auto is_later_link = [&](const StoredLink& link) {
      return get_entry_location(link.address) == location && link.first > dentry.range.first;
    };
    return !context_.get_realm(location.parent).has_lost_entries &&
           (inode_.removals.find_record(location, std::mem_fn(&JournaledRemoval::is_dirfrag_newer)) !=
                nullptr ||
            absl::c_any_of(resolution_.stored_links, is_later_link));
  }

  // The event that replaced `dentry` had its snapshot dentry, and may be lost. The entry keeps its owner only
  // where an old_inode or a hard link has the snapshot's attributes.
  void preserve_outdated_dentry(const OutdatedDentry& dentry) {
    if (!inode_.has_recorded_first() || is_replacement_stored(dentry)) return;
    const EntryLocation& location = dentry.location;
    SnapId end_id = location == entries_.head && !entries_.is_first_inferred ? inode_.get_head_first()
                                                                             : cephfs::kHeadSnapId;
    if (const JournaledRemoval* removal = inode_.find_journaled_removal(location))
      end_id = std::min(end_id, removal->next_first);
    if (const RemoteLink* link = find_link(location)) end_id = std::min(end_id, link->first);
    for (const SnapId id :
         evidence::select_snap_ids(context_.get_realm(location.parent).visible_snap_ids, dentry.range)) {
      if (id >= end_id || entries_.located_ids.contains(id) || has_copy(location, id, false)) continue;
      if (!may_exist_in(id) ||
          (resolution_.is_directory() && context_.may_be_below(location.parent, resolution_.inode, id))) {
        if (placement_.exists) add_uncertain_ids(location, {&id, 1});
      } else if (placement_.exists && evidence::has_old_inode(*summary_, id)) {
        try_add_view(location, id, View{&resolution_.source});
      } else if (placement_.exists && is_shown_by_hard_link(id)) {
        try_add_view(location, id, View{&resolution_.source, true});
      } else {
        add_inferred_view(location, id);
      }
    }
  }

  bool is_shown_by_hard_link(SnapId id) const {
    return absl::c_binary_search(entries_.linked_ids, id) ||
           (entries_.is_link_promoted && id >= entries_.new_first &&
            !list_snapshots(context_, entries_.head->parent, {id, id}).empty());
  }

  // A client has one inode for all names of a file in a snapshot. So where a surviving hard link shows the
  // file with its owner, no other name can be root's alone.
  void add_inferred_view(const EntryLocation& location, SnapId id) {
    if (summary_ && is_shown_by_hard_link(id)) {
      if (!entries_.located_ids.contains(id)) add_uncertain_ids(location, {&id, 1});
    } else {
      try_add_view(location, id, View{});
    }
  }

  // A directory keeps its `first` until it is renamed, so its present location is no evidence for earlier
  // snapshots. A link from inside its own subtree would be a cycle, on which a client overflows its stack.
  bool may_restore_directory(const EntryLocation& location, SnapId id) const {
    return !(summary_ && location == get_source_location(resolution_)) &&
           absl::c_binary_search(context_.get_realm(location.parent).visible_snap_ids, id) &&
           !context_.may_be_below(location.parent, resolution_.inode, id);
  }

  // A file's realm lists every snapshot that it was in before its last move. Its backtrace in a former pool
  // keeps a name long after that.
  bool is_outside_realm(SnapId id) const {
    if (!summary_ || !summary_->versions || resolution_.is_directory()) return false;
    const evidence::RealmSummary& realm = *summary_->versions;
    return !realm.is_global && id < realm.parent_since &&
           !absl::c_binary_search(realm.past_parent_snap_ids, id);
  }

  // The snapshots in `range` that may have had the inode at `location`, since no surviving dentry has it
  // elsewhere or has ended that name.
  SnapIds list_unrecorded_snapshots(const EntryLocation& location, SnapRange range) const {
    const JournaledRemoval* removal = inode_.find_journaled_removal(location);
    const SnapId end_id = std::min(inode_.has_recorded_first() ? summary_->first : cephfs::kHeadSnapId,
                                   removal != nullptr ? removal->next_first : cephfs::kHeadSnapId);
    SnapIds ids;
    absl::c_copy_if(list_snapshots(context_, location.parent, range), std::back_inserter(ids),
                    [&](SnapId id) {
                      return id < end_id && !absl::c_binary_search(entries_.referenced_ids, id) &&
                             !inode_.has_primary_copy(id) &&
                             inode_.get_file_size(id).presence != SnapshotFileSize::kAbsent &&
                             may_exist_in(id) && !is_outside_realm(id);
                    });
    return ids;
  }

  void restore_lost_dentry(const EntryLocation& location, SnapRange range) {
    if (!context_.get_realm(location.parent).has_lost_entries ||
        !cephfs::is_valid_dentry_name(location.name) ||
        (entries_.is_first_inferred && location == entries_.head)) {
      return;
    }
    for (const SnapId id : list_unrecorded_snapshots(location, range)) {
      if (!resolution_.is_directory() || may_restore_directory(location, id)) add_inferred_view(location, id);
    }
  }

  // The inode has left such a name again, and the leader's lost journal may have had its snapshot dentry.
  void report_rename_destinations() {
    if (!inode_.has_recorded_first()) return;
    for (const EntryLocation& location : state_.rename_destinations) {
      for (const SnapId id : list_unrecorded_snapshots(location, {state_.oldest_snap_id})) {
        if (!entries_.located_ids.contains(id)) add_uncertain_ids(location, {&id, 1});
      }
    }
  }

  // Rebuilds the snapshot dentries of lost dirfrags from backtraces. An intact dirfrag proves their absence.
  void restore_lost_dentries() {
    // A file's backtrace keeps a directory's old name indefinitely, so it does not date the rename. A
    // recorded `first` does, for the snapshots before it.
    const bool is_undated =
        entries_.is_first_inferred && !(resolution_.is_directory() && inode_.has_recorded_first());
    if (is_undated && resolution_.is_directory()) return;
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_lost_dentry(get_entry_location(backtrace), backtrace.range);
    if (is_undated) return;
    for (const Claim& claim : resolution_.claims)
      restore_lost_dentry(get_entry_location(claim), {state_.oldest_snap_id});
    for (const evidence::CloneBacktrace& backtrace : state_.clone_backtraces)
      restore_lost_dentry(get_entry_location(backtrace), {state_.oldest_snap_id});
  }

  void infer_head_first() {
    const EntryLocation& head = *entries_.head;
    SnapId& first = entries_.new_first;
    if (!entries_.located_ids.empty()) first = std::max(first, *entries_.located_ids.rbegin() + 1);
    for (const SnapId id : list_snapshots(context_, head.parent, {first})) {
      if (inode_.get_file_size(id).presence == SnapshotFileSize::kAbsent) first = id + 1;
    }
    if (!summary_) return;
    const std::span<const SnapId> ids = list_snapshots(context_, head.parent, {first});
    add_uncertain_ids(head, ids);
    if (ids.empty() || entries_.keeps_location || find_link_first(head) != 0) return;
    // No dentry of this name survives, so the head's attributes must not serve these snapshots.
    for (const SnapId id : ids) add_inferred_view(head, id);
    first = ids.back() + 1;
  }

  const InodeSnapshots& inode_;
  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_;
  const SnapshotState& state_;
  const Placement& placement_;
  SnapshotEntries& entries_;
  std::set<EntryLocation> rewritten_links_;
  LocationIndex<evidence::SnapshotReference> references_ = index_by_location(state_.references);
  mutable std::optional<LocationIndex<RemoteLink>> links_;
};

}  // namespace

SnapshotFileSize InodeSnapshots::get_file_size(SnapId id) const {
  const std::optional<InodeSummary>& summary = resolution.summary;
  // When an MDS recovers a file that was open for writing, every snapshot keeps the recorded attributes.
  // After a journal loss, that holds only if the data agrees with them.
  if ((entries.keeps_location || entries.is_link_promoted) && has_recorded_first() && id >= summary->first &&
      ((!context.history.has_damaged_journal && (summary->flags & InodeSummary::kOpenForWriting) != 0) ||
       (resolution.file.size == summary->size && resolution.file.truncate_sequence == 0 &&
        !resolution.snapshots.has_larger_clones))) {
    return {.is_head = false};
  }
  const auto found = file_sizes.find(id);
  return found == file_sizes.end() ? SnapshotFileSize{} : found->second;
}

bool InodeSnapshots::has_primary_copy(SnapId id) const {
  return absl::c_any_of(resolution.snapshots.references, [&](const evidence::SnapshotReference& reference) {
    return reference.remote_type == 0 && reference.range.contains(id);
  });
}

const JournaledRemoval* InodeSnapshots::find_journaled_removal(const EntryLocation& location) const {
  return removals.find_record(location, std::not_fn(&JournaledRemoval::is_dirfrag_newer));
}

bool InodeSnapshots::is_removal_recorded(const EntryLocation& location) const {
  const auto is_removal = [](const LinkDecision& decision) {
    return (decision.kind == LinkDecision::kEvicted || decision.kind == LinkDecision::kSuperseded) &&
           (decision.reason == Finding::kUnlinked ||
            (decision.winner && decision.winner->source <= Source::kDentry));
  };
  return find_journaled_removal(location) != nullptr ||
         decisions.find_record(location, is_removal) != nullptr;
}

void locate_snapshot_entries(InodeSnapshots& inode) { EntryLocator(inode).locate_entries(); }

}  // namespace nsrebuild::rules
