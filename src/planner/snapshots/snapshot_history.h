// The planner's decisions about snapshot ids and the snap table.
#pragma once

#include "engine/stage.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// What the scan alone shows.
struct ScannedSnapshots {
  evidence::SnapTableReport table;
  bool has_clones = false;
  cephfs::SnapId highest_cloned_id = 0;
};

ScannedSnapshots read_scanned_snapshots(engine::DatasetReader& reader);

// resolve_inodes needs it. settings.incomplete_journal_ranks must be set.
rules::SnapshotHistory make_snapshot_history(const ScannedSnapshots& scanned,
                                             const evidence::Settings& settings);

// `resolved` is the result of resolve_inodes. Completes parameters.snapshot_history, sets the members of
// `summary` from which the snap table is repaired, and returns the table's findings.
std::vector<rules::FindingNote> plan_snap_table(const ScannedSnapshots& scanned,
                                                const engine::StageResult& resolved,
                                                plan::PlanSummary& summary, StageParameters& parameters);

}  // namespace nsrebuild::planner
