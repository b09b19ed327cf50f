// The planner's decisions about snapshot ids and the snap table.
#pragma once

#include "engine/stage.h"
#include "planner/records.h"

namespace nsrebuild::planner {

evidence::SnapTableReport read_table_report(engine::DatasetReader& reader);

// Returns what the scan alone shows. resolve_inodes needs it.
rules::SnapshotHistory read_snapshot_history(engine::DatasetReader& reader,
                                             const evidence::Settings& settings);

// `resolved` is the result of resolve_inodes. Completes parameters.snapshot_history, adds the snap table's
// finding, and sets the members of `summary` from which the table is repaired.
void plan_snap_table(engine::DatasetReader& reader, const engine::StageResult& resolved,
                     plan::PlanSummary& summary, StageParameters& parameters);

// Whether check_snapshots has any input.
bool has_snapshot_records(engine::DatasetReader& reader);

}  // namespace nsrebuild::planner
