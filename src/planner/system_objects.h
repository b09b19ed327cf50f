// Plans the changes to the ranks' own objects, which reopening writes:
//   - journals and purge queues become empty. Their old objects are removed, so that neither an MDS nor a
//     later recovery can read an old entry, even after losing the new header. Rank 0's journal resumes the
//     interrupted truncations;
//   - inode tables and the snap table agree with the repaired tree;
//   - session maps become empty, and open file tables, which are only hints, are removed.
// They are part of the plan, so their prior contents are saved before anything is written.
#pragma once

#include "cephfs/snapshot.h"
#include "engine/job.h"
#include "evidence/settings.h"
#include "plan/plan.h"
#include "store/cluster.h"

namespace nsrebuild::planner {

void register_system_object_task(engine::TaskRegistry& registry);

// Writes plan::kSystemChangesDataset. It needs the findings and the tables of `summary`. If a truncation was
// interrupted, it also needs plan::kObjectChangesDataset.
void plan_system_objects(engine::Coordinator& coordinator, const evidence::Settings& settings,
                         const store::FilesystemInfo& filesystem, const plan::PlanSummary& summary);

// Returns `table` with exactly `snapshots`, no pending transaction, and no id up to `last_snap_id` free.
cephfs::SnapTable repair_snap_table(const cephfs::SnapTable& table,
                                    std::map<cephfs::SnapId, cephfs::SnapInfo> snapshots,
                                    cephfs::SnapId last_snap_id);

}  // namespace nsrebuild::planner
