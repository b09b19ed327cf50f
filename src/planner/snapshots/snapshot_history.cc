#include "planner/snapshots/snapshot_history.h"

#include <fmt/format.h>

#include <set>

#include "engine/groups.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

using cephfs::SnapId;

// An object that was written under a lost snapshot records its id, and an OSD makes no clone of it for a new
// snapshot with that id or a lower one. Finding those ids would take a read of every object, so the table
// skips more ids than a journal can hold.
constexpr SnapId kSkippedSnapIdCount = 1 << 20;

// A client can write its objects under any snapshot context. So a clone's id counts only this close to those
// in the metadata, which keeps the table far below evidence::kSnapIdLimit.
constexpr SnapId kMaxClonedIdDistance = 16 * kSkippedSnapIdCount;

void for_each_cloned_id(engine::DatasetReader& reader, SnapId last_id,
                        absl::FunctionRef<void(SnapId)> visit) {
  for (auto cursor = reader.open_cursor(evidence::kClonedSnapIdsDataset,
                                        {0, std::min(last_id, evidence::kSnapIdLimit - 1)});
       cursor->is_valid(); cursor->seek_forward(cursor->get_key() + 1)) {
    visit(cursor->get_key());
  }
}

// A table that was reset lacks live snapshots too. The OSDs trim the clones of a removed snapshot before the
// OSD maps forget it, so an id with clones, or above those that the maps have forgotten, was not removed.
std::vector<evidence::SnapRange> list_forgotten_removals(engine::DatasetReader& reader,
                                                         const evidence::SnapTableReport& table,
                                                         const evidence::PoolSnapshots& pools) {
  const SnapId end_id = std::min(table.last_removal_id, pools.forgotten_removal_id);
  std::set<SnapId> kept_ids(table.listed_ids.begin(), table.listed_ids.end());
  kept_ids.insert(table.pending_ids.begin(), table.pending_ids.end());
  kept_ids.insert(end_id);
  for_each_cloned_id(reader, end_id, [&](SnapId id) { kept_ids.insert(id); });
  std::vector<evidence::SnapRange> ranges;
  SnapId first = cephfs::kFirstSnapId;
  for (const SnapId id : kept_ids) {
    if (id > end_id) break;
    if (id > first) ranges.push_back({first, id - 1});
    first = id + 1;
  }
  return ranges;
}

}  // namespace

evidence::SnapTableReport read_table_report(engine::DatasetReader& reader) {
  evidence::SnapTableReport report;
  engine::GroupReader(reader, evidence::kSystemEvidenceDataset, {})
      .read_group(0, [&](evidence::SystemEvidence&& record) {
        if (auto* table = std::get_if<evidence::SnapTableReport>(&record)) report = std::move(*table);
      });
  return report;
}

rules::SnapshotHistory read_snapshot_history(engine::DatasetReader& reader,
                                             const evidence::Settings& settings) {
  const evidence::SnapTableReport table = read_table_report(reader);
  const std::vector<uint32_t>& incomplete_ranks = settings.incomplete_journal_ranks;
  rules::SnapshotHistory history{
      .is_table_readable = table.is_readable,
      // A reset of the journal discards the table's events too.
      .is_table_complete = table.is_complete && !absl::c_linear_search(incomplete_ranks, 0),
      .has_damaged_journal = !incomplete_ranks.empty(),
      .table_last_snap_id = std::max(SnapId{1}, table.replayed_last_snap_id),
      .table_last_removal_id = table.last_removal_id,
      .table_removed_ids = table.removed_ids,
      .table_pending_ids = table.pending_ids,
      .unnumbered_snapshots = table.unnumbered_snapshots,
      .pools = settings.pool_snapshots};
  if (history.is_table_complete && history.has_damaged_journal)
    history.forgotten_removals = list_forgotten_removals(reader, table, history.pools);
  return history;
}

void plan_snap_table(engine::DatasetReader& reader, const engine::StageResult& resolved,
                     plan::PlanSummary& summary, StageParameters& parameters) {
  evidence::SnapTableReport table = read_table_report(reader);
  rules::SnapshotHistory& history = parameters.snapshot_history;
  const SnapId newest_snap_id = get_count(resolved.maxima, kNewestSnapIdMaximum);
  SnapId confirmed_id =
      std::max(get_count(resolved.maxima, kConfirmedSnapIdMaximum), parameters.settings.pool_snap_sequence);
  for_each_cloned_id(
      reader, std::max({confirmed_id, newest_snap_id, history.table_last_snap_id}) + kMaxClonedIdDistance,
      [&](SnapId id) { confirmed_id = std::max(confirmed_id, id); });
  const bool is_table_current = history.is_table_complete && confirmed_id <= history.table_last_snap_id;
  if (!table.is_readable) {
    parameters.system_findings.push_back({Finding::kSnapTable, "unreadable"});
  } else if (const SnapId used_id = std::max(newest_snap_id, confirmed_id);
             used_id > history.table_last_snap_id ||
             get_count(resolved.counters, kUnlistedSnapshotCounter) > 0 ||
             (!table.is_complete && !history.has_damaged_journal)) {
    parameters.system_findings.push_back(
        {Finding::kSnapTable,
         fmt::format("last snapshot id {}, in use {}", history.table_last_snap_id, used_id)});
  }
  if (is_table_current) history.max_first = history.table_last_snap_id + 1;
  history.has_snapshots = get_count(resolved.record_counts, kDirectorySnapshotsDataset) > 0;
  history.last_snap_id = is_table_current
                             ? history.table_last_snap_id
                             : std::max({history.table_last_snap_id, confirmed_id, newest_snap_id});
  const SnapId last_known_id = std::max(history.last_snap_id, newest_snap_id);
  summary.mount_first_snap_id = last_known_id + 1;
  summary.last_snap_id = last_known_id + (is_table_current ? 0 : kSkippedSnapIdCount);
  summary.released_snap_ids = std::move(table.released_ids);
  for (auto cursor = reader.open_cursor(kSnapshotMarksDataset, {}); cursor->is_valid(); cursor->advance()) {
    const SnapId id = cursor->get_key();
    if (cursor->get_record().mark == SnapshotMark::kRemoved)
      evidence::insert_snap_ids(summary.released_snap_ids, {&id, 1});
  }
}

bool has_snapshot_records(engine::DatasetReader& reader) {
  const std::initializer_list<std::string_view> datasets = {kDirectorySnapshotsDataset, kSnapshotMarksDataset,
                                                            evidence::kClonedSnapIdsDataset};
  return absl::c_any_of(
      datasets, [&](std::string_view dataset) { return reader.open_cursor(dataset, {})->is_valid(); });
}

}  // namespace nsrebuild::planner
