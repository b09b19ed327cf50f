// Plans the changes to the ranks' own objects, which reopening writes:
//   - journals and purge queues become empty. Their old objects are removed, so that neither an MDS nor a
//     later recovery can read an old entry, even after losing the new header;
//   - inode tables and the snap table agree with the repaired tree;
//   - session maps become empty, and open file tables, which are only hints, are removed.
// They are part of the plan, so their prior contents are saved before anything is written.
#pragma once

#include "cephfs/snapshot.h"
#include "engine/job.h"
#include "merge/settings.h"
#include "planner/plan.h"

namespace nsrebuild::recovery {

void register_system_object_task(engine::TaskRegistry& registry);

// Writes publish::kSystemChangesDataset. Runs after planner::build_plan.
void plan_system_objects(engine::Coordinator& coordinator, const merge::Settings& settings,
                         const planner::PlanSummary& summary);

// Returns `table` with exactly `snapshots`, no pending transaction, and no id up to `last_snap_id` free.
cephfs::SnapTable repair_snap_table(const cephfs::SnapTable& table,
                                    std::map<cephfs::SnapId, cephfs::SnapInfo> snapshots,
                                    cephfs::SnapId last_snap_id);

}  // namespace nsrebuild::recovery
