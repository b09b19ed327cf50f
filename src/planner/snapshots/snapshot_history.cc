#include "planner/snapshots/snapshot_history.h"

#include <fmt/format.h>

#include "engine/groups.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stage_sequence.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

using cephfs::SnapId;

// An object that was written under a lost snapshot records its id, and an OSD makes no clone of it for a new
// snapshot with that id or a lower one. Finding those ids would take a read of every object, so the table
// skips more ids than a journal can hold.
constexpr SnapId kSkippedSnapIdCount = 1 << 20;

}  // namespace

ScannedSnapshots read_scanned_snapshots(engine::DatasetReader& reader) {
  ScannedSnapshots scanned;
  engine::GroupReader<evidence::SystemEvidence>(reader, evidence::kSystemEvidenceDataset, {})
      .read_group(0, [&](evidence::SystemEvidence&& record) {
        if (auto* table = std::get_if<evidence::SnapTableReport>(&record)) scanned.table = std::move(*table);
      });
  const auto cursor = reader.open_cursor(evidence::kClonedSnapIdsDataset, {});
  scanned.has_clones = cursor->is_valid();
  for (; cursor->is_valid() && cursor->get_key() < evidence::kSnapIdLimit;
       cursor->seek_forward(cursor->get_key() + 1))
    scanned.highest_cloned_id = cursor->get_key();
  return scanned;
}

rules::SnapshotHistory make_snapshot_history(const ScannedSnapshots& scanned,
                                             const evidence::Settings& settings) {
  const evidence::SnapTableReport& table = scanned.table;
  return {.is_table_readable = table.is_readable,
          .is_table_complete = table.is_complete,
          .has_damaged_journal = !settings.incomplete_journal_ranks.empty(),
          .table_last_snap_id = std::max(SnapId{1}, table.replayed_last_snap_id),
          .table_last_removal_id = table.last_removal_id,
          .table_removed_ids = table.removed_ids,
          .pools = settings.pool_snapshots};
}

std::vector<rules::FindingNote> plan_snap_table(const ScannedSnapshots& scanned,
                                                const engine::StageResult& resolved,
                                                plan::PlanSummary& summary, StageParameters& parameters) {
  const evidence::SnapTableReport& table = scanned.table;
  std::vector<rules::FindingNote> findings;
  rules::SnapshotHistory& history = parameters.snapshot_history;
  const SnapId newest_snap_id = get_count(resolved.maxima, kNewestSnapIdMaximum);
  if (!table.is_readable) {
    findings.push_back({Finding::kSnapTable, "unreadable"});
  } else if (newest_snap_id > table.last_snap_id ||
             get_count(resolved.counters, kUnlistedSnapshotCounter) > 0) {
    findings.push_back({Finding::kSnapTable,
                        fmt::format("last snapshot id {}, in use {}", table.last_snap_id, newest_snap_id)});
  }

  const SnapId confirmed_id = std::max({get_count(resolved.maxima, kConfirmedSnapIdMaximum),
                                        scanned.highest_cloned_id, parameters.settings.pool_snap_sequence});
  const bool is_table_current = table.is_complete && confirmed_id <= history.table_last_snap_id;
  if (is_table_current) history.max_first = history.table_last_snap_id + 1;
  history.has_snapshots = get_count(resolved.record_counts, kDirectorySnapshotsDataset) > 0;
  history.last_snap_id = is_table_current
                             ? history.table_last_snap_id
                             : std::max({history.table_last_snap_id, confirmed_id, newest_snap_id});
  summary.last_snap_id =
      std::max(history.last_snap_id, newest_snap_id) + (is_table_current ? 0 : kSkippedSnapIdCount);
  summary.released_snap_ids = table.released_ids;
  return findings;
}

}  // namespace nsrebuild::planner
