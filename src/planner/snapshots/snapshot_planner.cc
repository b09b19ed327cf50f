#include "planner/snapshots/snapshot_planner.h"

#include <fmt/format.h>

#include "base/text.h"
#include "planner/snapshots/snapshot_extents.h"
#include "planner/stages.h"
#include "planner/stages/classify_absent_objects.h"
#include "rules/snapshots/absent_clones.h"
#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::planner {

using cephfs::SnapId;

namespace {

// Whether the inode's placement, its realm or a finding about it can depend on the snapshots above it.
bool may_change(const PlacedInode& inode, const StageParameters& parameters) {
  const rules::Resolution& resolution = inode.resolution;
  const rules::SnapshotState& state = resolution.snapshots;
  return parameters.settings.ignores_filters || !inode.decisions.empty() || !resolution.findings.empty() ||
         !resolution.summary || resolution.presence != rules::Presence::kExists || resolution.lost_reason ||
         resolution.is_unlinked_everywhere || resolution.is_retained_stray() || state.source_location ||
         state.has_lost_entries || (resolution.is_directory() && !state.references.empty()) ||
         rules::find_highest_first(resolution) > parameters.snapshot_history.max_first ||
         rules::place_inode(resolution, {}, parameters.propagates_statistics && !resolution.is_directory())
             .changes_objects();
}

// The rules restore no snapshot dentry of a directory at its present location.
bool is_directory_of_one_location(const rules::Resolution& resolution) {
  return resolution.is_directory() && resolution.snapshots.clone_backtraces.empty() &&
         absl::c_all_of(resolution.claims, [&](const evidence::Claim& claim) {
           return claim.parent == resolution.location->parent && claim.name == resolution.location->name;
         });
}

}  // namespace

void emit_snapshot_finding(Emitter& emitter, Finding finding, SnapId id, const DirectorySnapshot& snapshot,
                           std::string_view detail_suffix) {
  const std::string detail = fmt::format("snapshot {} ({}){}", id, escape_name(snapshot.name), detail_suffix);
  emitter.emit_findings({{snapshot.directory,
                          ".snap/" + snapshot.name,
                          {.inode = snapshot.directory, .file_type = DT_DIR},
                          {{finding, detail}}}});
}

void MarkEmitter::emit_mark(SnapId id, SnapshotMark mark) {
  if (emitted_.emplace(id, mark).second) context_.get_output(kSnapshotMarksDataset).append_record(id, mark);
}

void SnapshotResolver::record_confirmed_id(SnapId id) {
  if (id < cephfs::kFirstSnapId || id >= evidence::kSnapIdLimit) return;
  confirmed_id_ = std::max(confirmed_id_, id);
  record_implied_id(id);
}

void SnapshotResolver::report_maxima() {
  context_.raise_maximum(kNewestSnapIdMaximum, newest_id_);
  context_.raise_maximum(kConfirmedSnapIdMaximum, confirmed_id_);
}

bool SnapshotResolver::resolve_snapshots(const evidence::InodeEvidence& evidence,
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
  for (const cephfs::SnapInfo& snapshot : rules::drop_removed_snapshots(history_, evidence, resolution))
    emit_snapshot_finding(emitter_, Finding::kSnapshotRemoved, snapshot.id,
                          {resolution.inode, snapshot.name});
  emit_directory_snapshots(evidence, resolution);
  // place_inodes adds the old_inode, once the snapshots of each directory are known.
  if (rules::awaits_stray_truncation(resolution) && !rules::list_uncopied_references(resolution).empty())
    context_.add_counter(kChangedInodeCounter, 1);
  if (const auto file = rules::find_snapshot_only_file(evidence, resolution, emitter_.get_settings());
      file && emitter_.get_parameters().pool_occupancies.contains(file->layout.pool)) {
    emitter_.emit_record(kIncompleteFilesDataset, resolution.inode, *file);
  }
  if (!resolution.is_directory()) return false;
  // The MDS refuses to remove a directory that has a snapshot.
  if (resolution.presence != rules::Presence::kExists && !resolution.lost_reason &&
      rules::has_current_snapshot(history_, evidence, resolution)) {
    emitter_.emit_record(kRequiredParentsDataset, resolution.inode,
                         ParentRequirement{.is_journal_only = true});
  }
  const std::optional<rules::RealmRecord> record = rules::make_realm_record(history_, evidence, resolution);
  if (record) emitter_.emit_record(kRealmRecordsDataset, resolution.inode, *record);
  return record.has_value();
}

void SnapshotResolver::emit_directory_snapshots(const evidence::InodeEvidence& evidence,
                                                const rules::Resolution& resolution) {
  const std::optional<evidence::InodeSummary>& summary = resolution.summary;
  // A removal raises the realm's sequence and the table's last removal id to an id of its own.
  const auto emit_snapshot = [&](const cephfs::SnapInfo& snapshot, bool is_listed) {
    const SnapId known_until = std::max(
        {snapshot.id, summary ? summary->realm_sequence : 0, is_listed ? history_.table_last_removal_id : 0});
    context_.get_output(kDirectorySnapshotsDataset)
        .append_record(snapshot.id,
                       DirectorySnapshot{resolution.inode, snapshot.name,
                                         known_until < history_.pools.forgotten_removal_id, snapshot.stamp});
    if (!is_listed) context_.add_counter(kUnlistedSnapshotCounter, 1);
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

void SnapshotPlacer::load_realms(std::span<const PlacedInode> inodes) {
  if (!history_.has_snapshots) return;
  std::vector<InodeNumber> directories;
  std::vector<std::vector<InodeNumber>> directories_by_unchanged_inode;
  std::vector<InodeNumber> directories_of_unchanged_inodes;
  for (const PlacedInode& inode : inodes) {
    const bool is_changed = may_change(inode, emitter_.get_parameters());
    if (!is_changed && is_directory_of_one_location(inode.resolution)) continue;
    std::vector<InodeNumber> own_directories = rules::list_realm_directories(inode.resolution);
    absl::c_copy(own_directories,
                 std::back_inserter(is_changed ? directories : directories_of_unchanged_inodes));
    if (!is_changed) directories_by_unchanged_inode.push_back(std::move(own_directories));
  }
  // An unchanged inode can still get a snapshot dentry back that such a directory has lost.
  const absl::flat_hash_set<InodeNumber> damaged = realms_.find_lost_entries(directories_of_unchanged_inodes);
  for (const std::vector<InodeNumber>& own_directories : directories_by_unchanged_inode) {
    if (absl::c_any_of(own_directories, [&](InodeNumber directory) { return damaged.contains(directory); }))
      absl::c_copy(own_directories, std::back_inserter(directories));
  }
  realms_.load_realms(std::move(directories));
}

std::map<InodeNumber, std::vector<rules::EntryLocation>> SnapshotPlacer::read_journaled_removals(
    std::span<const PlacedInode> inodes) {
  if (!history_.has_snapshots) return {};
  std::vector<InodeNumber> numbers;
  for (const PlacedInode& inode : inodes) numbers.push_back(inode.resolution.inode);
  if (!journaled_removals_) journaled_removals_ = context_.open_table(kJournaledRemovalsDataset);
  std::map<InodeNumber, std::vector<rules::EntryLocation>> removals;
  journaled_removals_->lookup_keys(list_inode_keys(numbers), [&](uint64_t key, std::string_view payload) {
    removals[get_key_inode(key)].push_back(deserialize<rules::EntryLocation>(payload));
  });
  return removals;
}

void SnapshotPlacer::place_inodes(std::span<PlacedInode> inodes) {
  load_realms(inodes);
  const auto removals = read_journaled_removals(inodes);
  const auto get_realm = [&](InodeNumber directory) -> const rules::Realm& {
    return realms_.get_realm(directory);
  };
  const auto get_creation_time = [&](SnapId id) { return realms_.get_creation_time(id); };
  const auto make_context = [&](const PlacedInode& inode) {
    rules::SnapshotContext context{history_, get_realm, get_creation_time, inode.decisions};
    context.repairs_realms = emitter_.get_parameters().propagates_statistics;
    context.may_be_below = std::bind_front(&RealmReader::may_be_below, &realms_);
    if (const auto found = removals.find(inode.resolution.inode); found != removals.end())
      context.journaled_removals = found->second;
    return context;
  };
  // Each batch of requests has a bounded number of extents.
  constexpr size_t kMaxExtentCount = 16384;
  while (!inodes.empty()) {
    std::vector<ExtentRequest> requests;
    for (size_t extent_count = 0; requests.size() < inodes.size() && extent_count < kMaxExtentCount;) {
      PlacedInode& inode = inodes[requests.size()];
      rules::apply_purge_decision(inode.resolution, inode.decisions, emitter_.get_settings());
      rules::apply_absent_clone_decision(inode.resolution, inode.decisions);
      rules::require_snapshot_repairs(make_context(inode), inode.resolution);
      inode.placement = rules::place_inode(inode.resolution, inode.decisions,
                                           emitter_.get_parameters().propagates_statistics);
      requests.push_back({&inode.resolution, rules::list_needed_extents(make_context(inode), inode.resolution,
                                                                        inode.placement)});
      extent_count += requests.back().snap_ids.size();
    }
    for (const rules::SnapshotFileSizes& extents : read_data_extents(context_.get_store(), requests)) {
      PlacedInode& inode = inodes.front();
      emit_views(rules::plan_snapshot_views(make_context(inode), inode.resolution, extents, inode.placement));
      inodes = inodes.subspan(1);
    }
  }
}

void SnapshotPlacer::emit_views(rules::SnapshotViews views) {
  for (auto& [parent, dentry] : views.dentries) emitter_.emit_entry_change(parent, std::move(dentry));
  for (rules::FindingGroup& findings : views.findings) emitter_.emit_findings({std::move(findings)});
  for (const SnapId id : views.incomplete_snap_ids) marks_.emit_mark(id, SnapshotMark::kIncomplete);
  for (const SnapId id : views.uncertain_snap_ids) marks_.emit_mark(id, SnapshotMark::kUncertain);
}

}  // namespace nsrebuild::planner
