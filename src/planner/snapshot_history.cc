#include "planner/snapshot_history.h"

#include <fmt/format.h>

#include "engine/groups.h"
#include "planner/snapshot_records.h"
#include "planner/stages.h"
#include "planner/system_tables.h"

namespace nsrebuild::planner {
namespace {

using cephfs::SnapId;

// An object that was written under a lost snapshot records its id, and an OSD makes no clone of it for a new
// snapshot with that id or a lower one. Finding those ids would take a read of every object, so the table
// skips more ids than a journal can hold.
constexpr SnapId kSkippedSnapIdCount = 1 << 20;

merge::SnapTableReport read_table_report(engine::DatasetReader& reader) {
  merge::SnapTableReport report;
  engine::GroupReader<merge::SystemEvidence>(reader, merge::kSystemEvidenceDataset, {})
      .read_group(0, [&](merge::SystemEvidence&& record) {
        if (auto* table = std::get_if<merge::SnapTableReport>(&record)) report = std::move(*table);
      });
  return report;
}

SnapId find_highest_cloned_id(engine::DatasetReader& reader) {
  SnapId id = 0;
  for (auto cursor = reader.open_cursor(merge::kClonedSnapIdsDataset, {0, merge::kSnapIdLimit - 1});
       cursor->is_valid(); cursor->seek_forward(id + 1)) {
    id = cursor->get_key();
  }
  return id;
}

}  // namespace

merge::SnapshotHistory read_snapshot_history(engine::DatasetReader& reader, const merge::Settings& settings) {
  const merge::SnapTableReport table = read_table_report(reader);
  const std::vector<uint32_t>& incomplete_ranks = settings.incomplete_journal_ranks;
  return {.is_table_readable = table.is_readable,
          // A reset of the journal discards the table's events too.
          .is_table_complete = table.is_complete && !absl::c_linear_search(incomplete_ranks, 0),
          .has_damaged_journal = !incomplete_ranks.empty(),
          .table_last_snap_id = std::max(SnapId{1}, table.replayed_last_snap_id),
          .table_last_removal_id = table.last_removal_id,
          .table_removed_ids = table.removed_ids,
          .pools = settings.pool_snapshots};
}

void plan_snap_table(engine::DatasetReader& reader, const engine::StageResult& resolved, PlanSummary& summary,
                     StageParameters& parameters) {
  merge::SnapTableReport table = read_table_report(reader);
  merge::SnapshotHistory& history = parameters.snapshot_history;
  const SnapId newest_snap_id = get_count(resolved.maxima, kNewestSnapIdMaximum);
  if (!table.is_readable) {
    parameters.system_findings.push_back({Finding::kSnapTable, "unreadable"});
  } else if (newest_snap_id > table.last_snap_id ||
             get_count(resolved.counters, kUnlistedSnapshotCounter) > 0) {
    parameters.system_findings.push_back(
        {Finding::kSnapTable,
         fmt::format("last snapshot id {}, in use {}", table.last_snap_id, newest_snap_id)});
  }

  const SnapId confirmed_id =
      std::max({get_count(resolved.maxima, kConfirmedSnapIdMaximum), find_highest_cloned_id(reader),
                parameters.settings.pool_snap_sequence});
  const bool is_table_current = history.is_table_complete && confirmed_id <= history.table_last_snap_id;
  if (is_table_current) history.max_first = history.table_last_snap_id + 1;
  history.has_snapshots = get_count(resolved.record_counts, kDirectorySnapshotsDataset) > 0;
  history.last_snap_id = is_table_current
                             ? history.table_last_snap_id
                             : std::max({history.table_last_snap_id, confirmed_id, newest_snap_id});
  summary.last_snap_id =
      std::max(history.last_snap_id, newest_snap_id) + (is_table_current ? 0 : kSkippedSnapIdCount);
  summary.released_snap_ids = std::move(table.released_ids);
}

bool has_snapshot_records(engine::DatasetReader& reader) {
  const auto datasets = {kDirectorySnapshotsDataset, kSnapshotMarksDataset, merge::kClonedSnapIdsDataset};
  return absl::c_any_of(
      datasets, [&](std::string_view dataset) { return reader.open_cursor(dataset, {})->is_valid(); });
}

}  // namespace nsrebuild::planner
