#include "rules/snapshots/snapshot_resolution.h"

#include "rules/files/file_layout.h"
#include "rules/fragments.h"
#include "rules/location/peer_renames.h"

namespace nsrebuild::rules {
namespace {

// The indexes of the objects and whiteouts in the pool and RADOS namespace of `layout`.
evidence::IndexRanges list_object_ranges(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  evidence::IndexRanges parts;
  for (const auto* objects : {&evidence.data_objects, &evidence.whiteouts}) {
    for (const evidence::DataObject& object : *objects) {
      if (is_in_layout(object, layout))
        absl::c_copy(evidence.list_indexes(object), std::back_inserter(parts));
    }
  }
  absl::c_sort(parts);
  evidence::IndexRanges ranges;
  for (const auto& [first, count] : parts) evidence::append_indexes(ranges, first, count);
  return ranges;
}

// Whether the newest journaled fnodes of the leaves below `split` are still those of its split. A split
// divides the entry counts, and leaves the mtimes at 0 until an entry changes.
bool has_unchanged_leaves(const DirectoryState& directory, const evidence::FragmentSummary& split) {
  const auto count_entries = [](const evidence::FragmentSummary::Fnode& fnode) {
    return fnode.fragstat.file_count + fnode.fragstat.subdirectory_count;
  };
  const auto journaled = directory.journal_fnodes.find(split.frag);
  const bool is_newer = journaled != directory.journal_fnodes.end() &&
                        (!split.fnode || journaled->second.version > split.fnode->version);
  if (!is_newer && !split.fnode) return false;
  int64_t entry_count = count_entries(is_newer ? journaled->second : *split.fnode);
  for (const cephfs::Frag leaf : directory.frag_tree.get_leaves()) {
    if (!split.frag.contains(leaf)) continue;
    const auto fnode = directory.journal_fnodes.find(leaf);
    if (fnode == directory.journal_fnodes.end() || fnode->second.fragstat.mtime != cephfs::Time{})
      return false;
    entry_count -= count_entries(fnode->second);
  }
  return entry_count == 0;
}

// An MDS journals a split, keeps the leaves frozen while it stores them one by one, and only then removes the
// split dirfrag.
bool is_in_unfinished_split(const DirectoryState& directory, cephfs::Frag leaf) {
  return absl::c_any_of(directory.fragments, [&](const evidence::FragmentSummary& fragment) {
    return fragment.frag.is_valid() && fragment.frag != leaf && fragment.frag.contains(leaf) &&
           !lacks_counted_entries(fragment) && has_unchanged_leaves(directory, fragment);
  });
}

// A dirfrag that an MDS has not stored yet is missing too, but a journal has all of its entries.
bool has_lost_entries(const InodeEvidence& evidence, const Settings& settings,
                      const DirectoryState& directory) {
  const bool is_in_complete_journal = absl::c_any_of(evidence.whole_copy_ranks, [&](cephfs::Rank rank) {
    return !absl::c_linear_search(settings.incomplete_journal_ranks, rank);
  });
  const auto is_incomplete = [&](cephfs::Frag leaf) {
    const evidence::FragmentSummary* fragment = find_fragment(directory, leaf);
    const bool is_stored = fragment != nullptr && (fragment->fnode || fragment->key_count > 0);
    if (is_stored) return fragment->fnode && lacks_counted_entries(*fragment);
    if (is_in_complete_journal) return false;
    return !settings.incomplete_journal_ranks.empty() ||
           !(evidence.is_complete_in_journal || is_in_unfinished_split(directory, leaf));
  };
  if (evidence.corrupt_entry_count > 0) return true;
  return directory.frag_tree.splits.empty() ? is_incomplete({})
                                            : absl::c_any_of(directory.frag_tree.get_leaves(), is_incomplete);
}

// An MDS stores a directory's backtrace independently of its dentries. An absent object may have had both.
bool is_unstored(const InodeEvidence& evidence, const DirectoryState& directory) {
  const evidence::FragmentSummary* fragment = find_fragment(directory, {});
  return evidence.is_complete_in_journal && evidence.corrupt_entry_count == 0 &&
         directory.frag_tree.splits.empty() && fragment != nullptr && !fragment->fnode &&
         fragment->key_count == 0;
}

// Whether the head or an old_inode has contents in objects. A remote snapshot dentry reads one of these.
bool has_recorded_data(const InodeSummary& summary) {
  const auto has_data = [](const evidence::OldInodeSummary& old_inode) { return old_inode.data_size > 0; };
  return (summary.size > 0 && (summary.flags & InodeSummary::kInlineData) == 0) ||
         (summary.versions && absl::c_any_of(summary.versions->old_inodes, has_data));
}

bool lacks_first_object(const InodeEvidence& evidence, const std::optional<InodeSummary>& summary) {
  const auto is_first_object = [](const evidence::DataObject& object) { return object.index == 0; };
  const bool has_data =
      !evidence.data_objects.empty() || !evidence.whiteouts.empty() ||
      (summary && has_recorded_data(*summary)) ||
      absl::c_any_of(evidence.snapshot_references, std::mem_fn(&evidence::SnapshotReference::has_data));
  return has_data && absl::c_none_of(evidence.data_objects, is_first_object) &&
         absl::c_none_of(evidence.whiteouts, is_first_object);
}

bool has_later_whiteout(const InodeEvidence& evidence, const InodeSummary& summary) {
  const cephfs::FileLayout layout = evidence::expand_layout(summary.layout);
  return summary.file_type == DT_REG &&
         absl::c_any_of(evidence.whiteouts, [&](const evidence::DataObject& object) {
           return is_in_layout(object, layout) &&
                  cephfs::get_object_end_offset(layout, object.index, layout.object_size) > summary.size;
         });
}

// The first data pool and the default RADOS namespace also hold the backtraces of data that is elsewhere.
evidence::CompactLayout infer_whiteout_layout(const InodeEvidence& evidence, const Settings& settings) {
  const auto get_score = [&](const evidence::DataObject& object) {
    return std::tuple(object.index > 0, !object.rados_namespace.empty(),
                      object.pool != settings.data_pools.front());
  };
  const evidence::DataObject& best = *absl::c_max_element(
      evidence.whiteouts, [&](const evidence::DataObject& left, const evidence::DataObject& right) {
        return get_score(left) < get_score(right);
      });
  cephfs::FileLayout layout = cephfs::make_default_layout(best.pool);
  layout.pool_namespace = best.rados_namespace;
  return evidence::compact_layout(layout);
}

void resolve_source(const InodeEvidence& evidence, Resolution& resolution) {
  SnapshotState& state = resolution.snapshots;
  const InodeSummary& summary = *resolution.summary;
  state.oldest_snap_id = summary.versions ? summary.versions->oldest_snap_id : summary.first;
  const std::optional<evidence::DentryAddress>& address = resolution.source.address;
  if (!address && state.oldest_snap_id > cephfs::kFirstSnapId) {
    state.oldest_snap_id = std::min(
        state.oldest_snap_id, cephfs::decode_dentry(resolution.source.encoded_dentry).store.oldest_snap);
  }
  const InodeNumber parent = address ? address->parent : evidence.journal_primary->parent;
  const std::string& name = address ? address->name : evidence.journal_primary->name;
  if (!resolution.location || resolution.location->parent != parent || resolution.location->name != name)
    state.source_location = {parent, name};
}

SnapId find_link_first(const InodeEvidence& evidence, const Claim& location) {
  SnapId first = 0;
  for (const evidence::StoredRemote& remote : evidence.stored_remotes) {
    if (remote.address.parent == location.parent && remote.address.name == location.name)
      first = std::max(first, remote.first);
  }
  for (const evidence::JournalRemote& remote : evidence.journal_remotes) {
    if (remote.parent == location.parent && remote.name == location.name)
      first = std::max(first, remote.first);
  }
  return first;
}

// The rank that updates an inode journals it as dirty. A clean copy or a peer's copy is the newest one only
// if that event is lost. Of other ranks' inodes, an MDS journals only directories.
std::optional<ReplicaState> find_replica_state(const InodeEvidence& evidence, const Settings& settings,
                                               const Resolution& resolution) {
  if (settings.incomplete_journal_ranks.empty() || !resolution.summary || resolution.source.address)
    return std::nullopt;
  const evidence::JournalPrimary& newest = *evidence.journal_primary;
  const auto is_same_event = [&](const evidence::PeerRename& rename) {
    return rename.rank == newest.rank && rename.journal_offset == newest.journal_offset;
  };
  if (newest.is_dirty && absl::c_none_of(evidence.peer_renames, is_same_event)) return std::nullopt;
  const auto has_other_ownership = [&](const evidence::StoredPrimary& stored) {
    return stored.summary.directory &&
           stored.summary.directory->ownership != newest.summary.directory->ownership;
  };
  return ReplicaState{absl::c_any_of(evidence.stored_primaries, has_other_ownership)};
}

template <class Record>
std::pair<SnapId, uint64_t> get_age(const Record& record) {
  return {record.first, record.version};
}

// Oldest first. A rename that was rolled back leaves no claim, and is omitted.
std::vector<evidence::JournaledName> list_journaled_names(const InodeEvidence& evidence,
                                                          const Resolution& resolution) {
  std::vector<evidence::JournaledName> names;
  absl::c_copy_if(evidence.journaled_names, std::back_inserter(names),
                  [&](const evidence::JournaledName& entry) {
                    return absl::c_any_of(resolution.claims, [&](const Claim& claim) {
                      return claim.parent == entry.parent && claim.name == entry.name;
                    });
                  });
  std::ranges::stable_sort(names, {}, get_age<evidence::JournaledName>);
  return names;
}

// A peer journals the destination of a rename with the version of its replica, which the source's may exceed.
bool is_rename_destination(const evidence::JournaledName& entry, const Resolution& resolution) {
  const std::optional<Claim>& location = resolution.location;
  const InodeSummary& summary = *resolution.summary;
  return resolution.snapshots.source_location && location && !resolution.lost_reason &&
         entry.parent == location->parent && entry.name == location->name &&
         (resolution.rename_stamp ? entry.first >= summary.first : get_age(entry) >= get_age(summary));
}

// Each journaled primary dentry ends at the `first` of the inode's next one, whether journaled or stored.
void resolve_journaled_names(const InodeEvidence& evidence, Resolution& resolution) {
  // The journaled names of a reused number may be those of the other inode.
  if (!resolution.summary || evidence.reuse) return;
  SnapshotState& state = resolution.snapshots;
  const SnapId source_first = resolution.summary->first;
  const std::vector<evidence::JournaledName> names = list_journaled_names(evidence, resolution);
  for (size_t index = 0; index < names.size(); ++index) {
    const evidence::JournaledName& entry = names[index];
    if (entry.parent == 0 || cephfs::is_stray_directory(entry.parent)) continue;
    SnapId end_id = state.source_location && entry.first > source_first ? cephfs::kHeadSnapId : source_first;
    if (index + 1 < names.size()) end_id = std::min(end_id, names[index + 1].first);
    for (const evidence::StoredPrimary& stored : evidence.stored_primaries) {
      if (get_age(stored.summary) >= get_age(entry)) end_id = std::min(end_id, stored.summary.first);
    }
    if (is_rename_destination(entry, resolution) && entry.first == names.back().first) {
      state.destination_first = entry.first;
    } else if (entry.first < end_id) {
      state.outdated_dentries.push_back({{entry.parent, entry.name}, {entry.first, end_id - 1}});
    }
  }
}

void add_own_snapshots(const std::vector<cephfs::SnapInfo>& snapshots, SnapIds& ids) {
  for (const cephfs::SnapInfo& snapshot : snapshots) evidence::insert_snap_ids(ids, {&snapshot.id, 1});
}

// The links of a directory whose realm is lost, or was recorded before the directory's last move.
void add_inferred_links(const Resolution& resolution, std::vector<RealmLink>& links) {
  const SnapshotState& state = resolution.snapshots;
  SnapId head_first = state.destination_first;
  for (const evidence::SnapshotReference& reference : state.references) {
    links.push_back({RealmLink::kSnapshotDentry, reference.parent, reference.range});
    head_first = std::max(head_first, reference.range.last + 1);
  }
  if (resolution.location &&
      (!resolution.summary || state.destination_first != 0 || head_first > resolution.summary->first))
    links.push_back({RealmLink::kHeadDentry, resolution.location->parent, {head_first}});
  if (resolution.summary) return;
  for (const evidence::CloneBacktrace& backtrace : state.clone_backtraces)
    links.push_back({RealmLink::kBacktrace, backtrace.parent, backtrace.range});
  if (resolution.presence != Presence::kExists || !resolution.lost_reason) return;
  for (const Claim& claim : resolution.claims)
    links.push_back({RealmLink::kBacktrace, claim.parent, {head_first}});
}

}  // namespace

bool may_have_data(const evidence::SnapshotReference& reference) {
  return reference.has_data() || reference.remote_type == DT_REG;
}

bool may_affect_snapshots(const InodeEvidence& evidence) {
  return !evidence.whiteouts.empty() || !evidence.table_snapshots.empty() ||
         !evidence.clone_backtraces.empty() ||
         absl::c_any_of(evidence.snapshot_references, [](const evidence::SnapshotReference& reference) {
           return reference.remote_type != 0 || reference.has_data();
         });
}

bool may_have_snapshot_dentries(const Resolution& resolution) {
  const SnapshotState& state = resolution.snapshots;
  return state.has_later_whiteout || !state.references.empty() || !state.outdated_dentries.empty() ||
         !state.clone_backtraces.empty() || state.oldest_snap_id < resolution.summary->first ||
         evidence::get_last_old_inode_id(*resolution.summary) != 0;
}

void resolve_snapshot_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  SnapshotState& state = resolution.snapshots;
  state.references = evidence.snapshot_references;
  state.clone_backtraces = evidence.clone_backtraces;
  absl::c_stable_sort(state.clone_backtraces,
                      [](const evidence::CloneBacktrace& left, const evidence::CloneBacktrace& right) {
                        return left.version > right.version;
                      });
  state.purge_context = evidence.purge_context;
  for (const evidence::PeerRename& rename : list_lost_renames(evidence, settings, false))
    state.rename_destinations.push_back({rename.parent, rename.name});
  state.lacks_objects = lacks_first_object(evidence, resolution.summary);
  if (resolution.summary) resolve_source(evidence, resolution);
  if (!settings.incomplete_journal_ranks.empty()) resolve_journaled_names(evidence, resolution);
  if (resolution.summary && (resolution.summary->flags & InodeSummary::kInvalidSnapshotFields) != 0)
    resolution.findings.push_back({Finding::kSnapRealmStale, "its realm or an old_inode has invalid values"});
  if (resolution.is_directory()) {
    state.has_lost_entries = has_lost_entries(evidence, settings, resolution.directory);
    state.is_unstored = is_unstored(evidence, resolution.directory);
    state.replica = find_replica_state(evidence, settings, resolution);
    return;
  }
  if (!settings.incomplete_journal_ranks.empty()) {
    state.has_later_whiteout = resolution.summary && has_later_whiteout(evidence, *resolution.summary);
    state.is_unnamed = resolution.claims.empty() && resolution.remote_links.empty() &&
                       state.references.empty() && state.clone_backtraces.empty() &&
                       (!evidence.whiteouts.empty() || !evidence.data_objects.empty());
    if (state.is_unnamed && evidence.data_objects.empty())
      resolution.file.layout = infer_whiteout_layout(evidence, settings);
  }
  if (resolution.location) state.replaced_link_first = find_link_first(evidence, *resolution.location);
  state.object_ranges =
      list_object_ranges(evidence, evidence::expand_layout(get_snapshot_file_state(resolution).layout));
}

std::optional<RealmRecord> make_realm_record(const SnapshotHistory& history, const InodeEvidence& evidence,
                                             const Resolution& resolution) {
  const SnapshotState& state = resolution.snapshots;
  const std::optional<InodeSummary>& summary = resolution.summary;
  // The MDS purges a directory only once no snapshot includes it. One that a replaced job has rebuilt in
  // lost+found counts as deleted too, but has the realm that this job gave it.
  if (evidence.is_deleted && !(summary && (summary->flags & InodeSummary::kSubstituteAttributes) != 0))
    return std::nullopt;
  RealmRecord record{.has_lost_entries = state.has_lost_entries};
  if (summary) {
    if (summary->versions) record.snap_ids = summary->versions->past_parent_snap_ids;
    add_own_snapshots(summary->directory->snapshots, record.own_snap_ids);
    record.links.push_back(
        {RealmLink::kHeadDentry,
         state.source_location ? state.source_location->parent : resolution.location->parent,
         {summary->versions ? summary->versions->parent_since : 0},
         summary->first});
  }
  add_own_snapshots(resolution.directory.restored_snapshots, record.own_snap_ids);
  evidence::insert_snap_ids(record.snap_ids, record.own_snap_ids);
  if (!summary || state.source_location || resolution.presence == Presence::kReferenced) {
    add_inferred_links(resolution, record.links);
  } else {
    for (const evidence::SnapshotReference& reference : state.references)
      record.links.push_back({RealmLink::kFormerDentry, reference.parent, reference.range});
  }
  // A replica's realm lacks what a rename has added to it, so it excludes no snapshot.
  const RealmLink::Kind stale_kind = state.replica ? RealmLink::kFormerDentry : RealmLink::kStaleDentry;
  for (const StoredLink& link : resolution.stored_links) {
    if (history.has_damaged_journal && summary && link.is_primary && link.first < summary->first)
      record.links.push_back({stale_kind, link.address.parent, {link.first, summary->first - 1}});
  }
  const bool is_implied = record.snap_ids.empty() && !record.has_lost_entries && !resolution.lost_reason &&
                          record.links.size() == 1 &&
                          record.links.front() == RealmLink{.parent = resolution.location->parent,
                                                            .dentry_first = summary ? summary->first : 0};
  return is_implied ? std::nullopt : std::optional(std::move(record));
}

SnapId find_highest_first(const Resolution& resolution) {
  SnapId first = resolution.summary ? resolution.summary->first : 0;
  for (const RemoteLink& link : resolution.remote_links) first = std::max(first, link.first);
  return first;
}

std::vector<evidence::SnapshotReference> list_uncopied_references(const Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  if (!summary || resolution.is_directory()) return {};
  const SnapId first_id = evidence::get_last_old_inode_id(*summary) + 1;
  std::vector<evidence::SnapshotReference> uncopied;
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references) {
    const SnapRange range{std::max(reference.range.first, first_id),
                          std::min(reference.range.last, summary->first - 1)};
    if (reference.remote_type != 0 && range.first <= range.last)
      uncopied.emplace_back(reference).range = range;
  }
  return uncopied;
}

bool awaits_stray_truncation(const Resolution& resolution) {
  if (!resolution.is_retained_stray() || resolution.is_directory()) return false;
  // The MDS purges a stray of any size once its old_inodes are stale, and an unlink's event lacks the newest.
  return (resolution.file_type == DT_REG && resolution.file.size > 0) || !resolution.source.address;
}

EntryLocation get_source_location(const Resolution& resolution) {
  if (resolution.snapshots.source_location) return *resolution.snapshots.source_location;
  return {resolution.location->parent, resolution.location->name};
}

std::map<EntryLocation, uint64_t> list_former_locations(const Resolution& resolution) {
  const SnapshotState& state = resolution.snapshots;
  std::map<EntryLocation, uint64_t> versions;
  const auto add_record = [&](const auto& record) {
    uint64_t& version = versions[{record.parent, record.name}];
    version = std::max(version, record.version);
  };
  if (!resolution.summary || resolution.lost_reason || may_have_snapshot_dentries(resolution)) {
    absl::c_for_each(resolution.claims, add_record);
    absl::c_for_each(state.clone_backtraces, add_record);
  }
  for (const StoredLink& link : resolution.stored_links)
    versions.erase({link.address.parent, link.address.name});
  for (const RemoteLink& link : resolution.remote_links) versions.erase({link.claim.parent, link.claim.name});
  if (resolution.summary && !resolution.source.address)
    versions[get_source_location(resolution)] = resolution.summary->version;
  if (resolution.location && !resolution.lost_reason)
    versions.erase({resolution.location->parent, resolution.location->name});
  std::erase_if(versions, [](const auto& entry) {
    return entry.first.parent == 0 || cephfs::is_stray_directory(entry.first.parent);
  });
  return versions;
}

FileState get_snapshot_file_state(const Resolution& resolution) {
  // The layout of a file cannot change once it has data.
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references) {
    if (!resolution.summary && reference.has_data()) return {.layout = reference.layout};
  }
  if (!resolution.summary && resolution.backtrace.status != BacktraceState::kReadable) {
    for (const evidence::CloneBacktrace& backtrace : resolution.snapshots.clone_backtraces) {
      if (backtrace.layout) return {.layout = *backtrace.layout, .symlink_target = backtrace.symlink_target};
    }
  }
  return {.layout = resolution.file.layout, .symlink_target = resolution.file.symlink_target};
}

}  // namespace nsrebuild::rules
