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

struct SystemReports {
  merge::SnapTableReport table;
  bool has_damaged_journal = false;
};

SystemReports read_reports(engine::DatasetReader& reader) {
  SystemReports reports;
  engine::GroupReader<merge::SystemEvidence>(reader, merge::kSystemEvidenceDataset, {})
      .read_group(0, [&](merge::SystemEvidence&& record) {
        if (auto* table = std::get_if<merge::SnapTableReport>(&record)) reports.table = std::move(*table);
        if (const auto* log = std::get_if<merge::JournalReport>(&record);
            log != nullptr && !log->is_purge_queue)
          reports.has_damaged_journal |= log->is_header_lost || !log->lost_ranges.empty();
      });
  return reports;
}

std::vector<merge::SnapRange> merge_ranges(std::vector<merge::SnapRange> ranges) {
  absl::c_sort(ranges);
  std::vector<merge::SnapRange> merged;
  for (const merge::SnapRange range : ranges) {
    if (merged.empty() || merged.back().last + 1 < range.first) merged.push_back(range);
    merged.back().last = std::max(merged.back().last, range.last);
  }
  return merged;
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
  const auto [table, has_damaged_journal] = read_reports(reader);
  const merge::PoolSnapshots& pools = settings.pool_snapshots;
  std::vector<merge::SnapRange> removed = pools.removed;
  for (const SnapId id : table.removed_ids) removed.push_back({id, id});
  return {.is_table_readable = table.is_readable,
          .is_table_complete = table.is_complete,
          .has_damaged_journal = has_damaged_journal,
          .table_last_snap_id = std::max(SnapId{1}, table.replayed_last_snap_id),
          .table_last_removal_id = table.last_removal_id,
          .removed = merge_ranges(std::move(removed)),
          .forgotten_removal_id = pools.forgotten_removal_id};
}

void plan_snap_table(engine::DatasetReader& reader, const engine::StageResult& resolved, PlanSummary& summary,
                     StageParameters& parameters) {
  merge::SnapTableReport table = read_reports(reader).table;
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
  const bool is_table_current = table.is_complete && confirmed_id <= history.table_last_snap_id;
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
