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
#include "job/filesystem_writer.h"

namespace nsrebuild::recovery {

void register_system_object_task(engine::TaskRegistry& registry);

// Writes publish::kSystemChangesDataset. Runs after planner::build_plan.
void plan_system_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                         const plan::PlanSummary& summary);

// If a mount has written, replaces rank 0's planned journal, whose truncation event may hold outdated
// dentries. Such a job cannot be undone, so no undo image is needed. Runs after mount::finalize_mount_writes.
// Idempotent.
void update_root_journal(engine::Coordinator& coordinator, const job::FilesystemWriter& writer);

// Returns `table` with exactly `snapshots`, no pending transaction, and no id up to `last_snap_id` free.
cephfs::SnapTable repair_snap_table(const cephfs::SnapTable& table,
                                    std::map<cephfs::SnapId, cephfs::SnapInfo> snapshots,
                                    cephfs::SnapId last_snap_id);

}  // namespace nsrebuild::recovery
