#include "planner/snapshots/snapshot_planner.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/text.h"
#include "planner/moved_file_access.h"
#include "planner/snapshots/snapshot_extents.h"
#include "planner/stages.h"
#include "planner/stages/classify_absent_objects.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"
#include "rules/snapshots/snapshot_table.h"

namespace nsrebuild::planner {

using cephfs::SnapId;

void emit_snapshot_finding(Emitter& emitter, Finding finding, SnapId id, const DirectorySnapshot& snapshot,
                           std::string_view detail_suffix, bool is_replay) {
  const std::string detail = fmt::format("snapshot {} ({}){}", id, escape_name(snapshot.name), detail_suffix);
  emitter.emit_findings({{snapshot.directory,
                          ".snap/" + snapshot.name,
                          {.inode = snapshot.directory, .file_type = DT_DIR, .is_replay = is_replay},
                          {{finding, detail}}}});
}

void MarkEmitter::emit_marks() {
  for (const auto& [key, count] : std::exchange(counts_, {}))
    context_.get_output(kSnapshotMarksDataset).append_record(key.first, SnapshotMarkCount{key.second, count});
}

void SnapshotResolver::record_confirmed_id(SnapId id) {
  if (id < cephfs::kFirstSnapId || id >= evidence::kSnapIdLimit) return;
  confirmed_id_ = std::max(confirmed_id_, id);
  record_implied_id(id);
}

void SnapshotResolver::report_maxima() {
  context_.raise_maximum(kNewestSnapIdMaximum, newest_id_);
  context_.raise_maximum(kConfirmedSnapIdMaximum, confirmed_id_);
  marks_.emit_marks();
}

void SnapshotResolver::resolve_snapshots(const evidence::InodeEvidence& evidence,
                                         rules::Resolution& resolution) {
  for (const evidence::SnapshotReference& reference : evidence.snapshot_references)
    record_confirmed_id(reference.range.last);
  if (evidence.purge_context && !evidence.purge_context->empty())
    record_confirmed_id(evidence.purge_context->back());
  if (resolution.summary) {
    record_implied_id(resolution.summary->newest_snap_id);
    record_confirmed_id(resolution.summary->realm_sequence);
  }
  for (const rules::RemoteLink& link : resolution.remote_links) {
    if (link.first > cephfs::kFirstSnapId && link.first < evidence::kSnapIdLimit)
      record_implied_id(link.first - 1);
  }
  for (const SnapId id : rules::list_unfinished_removals(history_, evidence, resolution))
    marks_.add_mark(id, SnapshotMark::kRemoved);
  for (const cephfs::SnapInfo& snapshot : rules::drop_removed_snapshots(history_, evidence, resolution))
    emit_snapshot_finding(emitter_, Finding::kSnapshotRemoved, snapshot.id,
                          {resolution.inode, snapshot.name});
  if (resolution.is_directory()) {
    for (const SnapId id : rules::correct_snapshot_names(history_, evidence, resolution))
      marks_.add_mark(id, SnapshotMark::kRenamed);
    report_unnumbered_snapshots(resolution);
  }
  emit_directory_snapshots(evidence, resolution);
  for (const auto& [location, version] : rules::list_former_locations(resolution)) {
    emitter_.emit_record(kNamesDataset, location.parent,
                         rules::NameRecord{location.name, rules::JournaledSource{resolution.inode, version}});
  }
  // place_inodes repairs the old_inodes and the realm, once the snapshots of each directory are known.
  if ((rules::awaits_stray_truncation(resolution) && !rules::list_uncopied_references(resolution).empty()) ||
      rules::may_have_lost_link_removal(history_, resolution) || resolution.snapshots.has_later_whiteout) {
    context_.add_counter(kChangedInodeCounter, 1);
  }
  if (!resolution.is_directory()) return;
  // The MDS refuses to remove a directory that has a snapshot.
  if (resolution.presence != rules::Presence::kExists && !resolution.lost_reason &&
      rules::has_current_snapshot(history_, evidence, resolution)) {
    emitter_.emit_record(kRequiredParentsDataset, resolution.inode,
                         ParentRequirement{.is_journal_only = true});
  }
  if (const std::optional<rules::RealmRecord> record =
          rules::make_realm_record(history_, evidence, resolution))
    emitter_.emit_record(kRealmRecordsDataset, resolution.inode, *record);
}

void SnapshotResolver::report_unnumbered_snapshots(const rules::Resolution& resolution) {
  const evidence::SnapIds& removed_ids = history_.table_removed_ids;
  const bool may_be_removed = !removed_ids.empty() && removed_ids.back() > history_.table_last_snap_id;
  for (const cephfs::SnapInfo& snapshot : rules::list_unnumbered_snapshots(history_, resolution)) {
    emitter_.emit_findings(
        {{resolution.inode,
          ".snap/" + snapshot.name,
          {.inode = resolution.inode, .file_type = DT_DIR},
          {{may_be_removed ? Finding::kSnapshotUncertain : Finding::kSnapshotLost,
            may_be_removed ? "it is lost with its id, unless it was removed" : "its id is lost"}}}});
  }
}

void SnapshotResolver::emit_directory_snapshots(const evidence::InodeEvidence& evidence,
                                                const rules::Resolution& resolution) {
  const std::optional<evidence::InodeSummary>& summary = resolution.summary;
  // A removal raises the realm's sequence and the table's last removal id to an id of its own.
  const auto emit_snapshot = [&](const cephfs::SnapInfo& snapshot, bool is_listed) {
    const SnapId known_until = std::max(
        {snapshot.id, summary ? summary->realm_sequence : 0, is_listed ? history_.table_last_removal_id : 0});
    context_.get_output(kDirectorySnapshotsDataset)
        .append_record(snapshot.id, DirectorySnapshot{resolution.inode, snapshot.name,
                                                      known_until < history_.pools.forgotten_removal_id});
    if (!is_listed && !absl::c_binary_search(history_.table_pending_ids, snapshot.id))
      context_.add_counter(kUnlistedSnapshotCounter, 1);
  };
  for (const cephfs::SnapInfo& snapshot : resolution.directory.restored_snapshots)
    emit_snapshot(snapshot, true);
  if (!summary || !summary->directory) return;
  for (const cephfs::SnapInfo& snapshot : summary->directory->snapshots)
    emit_snapshot(snapshot, rules::is_listed_in_table(evidence, snapshot));
}

SnapshotPlacer::SnapshotPlacer(engine::TaskContext& context, Emitter& emitter)
    : context_(context),
      emitter_(emitter),
      history_(emitter.get_parameters().snapshot_history),
      realms_(context, context.get_memory_budget() / 2, history_.max_first),
      marks_(context) {}

// The MDS leaves the hard links of a subvolume out of the global realm, and allows no snapshot inside it. A
// rebuilt directory lacks the flag that enforces this.
bool SnapshotPlacer::may_have_lost_subvolume(const rules::Resolution& resolution) {
  const std::optional<evidence::InodeSummary>& summary = resolution.summary;
  if (!emitter_.get_parameters().propagates_statistics || !summary || resolution.remote_links.empty() ||
      !resolution.location || (summary->versions && summary->versions->is_global)) {
    return false;
  }
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8, RowSource::kUpperRows);
  InodeNumber directory = resolution.location->parent;
  ancestry_->load_ancestors(std::array{get_inode_key(directory)});
  // The rows can still form cycles.
  for (absl::flat_hash_set<InodeNumber> visited;
       !cephfs::is_base_inode(directory) && visited.insert(directory).second;) {
    const DirectoryRow* row = ancestry_->find_row(directory);
    if (row == nullptr) break;
    if (row->has_lost_attributes) return true;
    directory = row->link.parent;
  }
  return false;
}

void SnapshotPlacer::load_realms(std::span<const PlacedInode> inodes) {
  if (!history_.has_snapshots) return;
  std::vector<InodeNumber> directories;
  for (const PlacedInode& inode : inodes)
    absl::c_copy(rules::list_realm_directories(inode.resolution), std::back_inserter(directories));
  realms_.load_realms(std::move(directories));
}

std::map<InodeNumber, std::vector<rules::JournaledRemoval>> SnapshotPlacer::read_journaled_removals(
    std::span<const PlacedInode> inodes) {
  if (!history_.has_snapshots) return {};
  std::vector<uint64_t> keys;
  for (const PlacedInode& inode : inodes) keys.push_back(get_inode_key(inode.resolution.inode));
  absl::c_sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  if (!journaled_removals_) journaled_removals_ = context_.open_table(kJournaledRemovalsDataset);
  std::map<InodeNumber, std::vector<rules::JournaledRemoval>> removals;
  journaled_removals_->lookup_records(keys, [&](uint64_t key, rules::JournaledRemoval&& removal) {
    removals[get_key_inode(key)].push_back(std::move(removal));
  });
  return removals;
}

void SnapshotPlacer::place_inodes(std::span<PlacedInode> inodes, MovedInodeRestrictor& restrictor) {
  load_realms(inodes);
  const auto removals = read_journaled_removals(inodes);
  const auto get_realm = [&](InodeNumber directory) -> const rules::Realm& {
    return realms_.get_realm(directory);
  };
  const auto make_context = [&](const PlacedInode& inode) {
    rules::SnapshotContext context{history_, get_realm, inode.decisions};
    context.repairs_realms = emitter_.get_parameters().propagates_statistics;
    context.may_be_below = std::bind_front(&RealmReader::may_be_below, &realms_);
    if (emitter_.get_parameters().has_damaged_pgs())
      context.is_in_damaged_pg = std::bind_front(is_in_damaged_pg, std::cref(emitter_.get_parameters()));
    context.may_have_lost_subvolume = may_have_lost_subvolume(inode.resolution);
    context.may_have_lost_paths = emitter_.get_parameters().may_have_lost_renames;
    if (const auto found = removals.find(inode.resolution.inode); found != removals.end())
      context.journaled_removals = found->second;
    return context;
  };
  const auto place_inode = [&](PlacedInode& inode) {
    inode.placement = rules::place_inode(inode.resolution, inode.decisions,
                                         emitter_.get_parameters().propagates_statistics);
  };
  // Each batch of requests has a bounded number of extents.
  constexpr size_t kMaxExtentCount = 16384;
  while (!inodes.empty()) {
    std::vector<ExtentRequest> requests;
    for (size_t extent_count = 0; requests.size() < inodes.size() && extent_count < kMaxExtentCount;) {
      PlacedInode& inode = inodes[requests.size()];
      rules::require_snapshot_repairs(make_context(inode), inode.resolution);
      place_inode(inode);
      requests.push_back({&inode.resolution,
                          rules::list_needed_extents(make_context(inode), inode.resolution, inode.placement),
                          inode.resolution.snapshots.is_unnamed && history_.has_snapshots});
      extent_count += requests.back().snap_ids.size();
    }
    for (rules::SnapshotFileSizes& extents : read_data_extents(context_.get_store(), requests)) {
      PlacedInode& inode = inodes.front();
      if (inode.resolution.snapshots.is_unnamed) discard_unknown_snapshots(extents);
      if (rules::require_clone_sizes(extents, inode.resolution)) place_inode(inode);
      const rules::SnapshotContext context = make_context(inode);
      rules::SnapshotViews views =
          rules::plan_snapshot_views(context, inode.resolution, extents, inode.placement);
      if (views.needs_primary_dentry ||
          !restrictor.restrict_snapshot_copies(inode.resolution, inode.placement, views)) {
        inode.resolution.findings.push_back(
            {Finding::kSnapRealmStale, "no old_inode for its inferred entries"});
        place_inode(inode);
        views = rules::plan_snapshot_views(context, inode.resolution, extents, inode.placement);
        restrictor.restrict_snapshot_copies(inode.resolution, inode.placement, views);
      }
      emit_views(std::move(views));
      inodes = inodes.subspan(1);
    }
  }
  marks_.emit_marks();
}

void SnapshotPlacer::discard_unknown_snapshots(rules::SnapshotFileSizes& extents) {
  if (extents.empty()) return;
  std::vector<uint64_t> ids;
  for (const auto& [id, extent] : std::exchange(extents, {})) ids.push_back(id);
  if (!snapshots_) snapshots_ = context_.open_table(kDirectorySnapshotsDataset);
  snapshots_->lookup_keys(ids, [&](uint64_t id, std::string_view) { extents[id]; });
}

void SnapshotPlacer::emit_views(rules::SnapshotViews views) {
  for (auto& [parent, dentry] : views.dentries) emitter_.emit_entry_change(parent, std::move(dentry));
  for (rules::FindingGroup& findings : views.findings) emitter_.emit_findings({std::move(findings)});
  for (const SnapId id : views.incomplete_snap_ids) marks_.add_mark(id, SnapshotMark::kIncomplete);
  for (const SnapId id : views.uncertain_snap_ids) marks_.add_mark(id, SnapshotMark::kUncertain);
  for (const SnapId id : views.sparse_snap_ids) marks_.add_mark(id, SnapshotMark::kSparse);
}

}  // namespace nsrebuild::planner
