// Finds the data objects that a replaced job has listed and that the scan has not: see
// journal/lost-objects.md.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Call it for the jobs before `job` since which no MDS has run, newest first. `control_objects` collects
// those of the jobs whose mounts have written.
void add_lost_object_tasks(const job::RecoveryJob& job, const job::RecoveryJob& predecessor,
                           std::vector<store::ObjectId>& control_objects,
                           std::vector<engine::TaskSpec>& tasks);

// Reads scan::kManifestDataset, and writes planner::kLostObjectsDataset.
void scan_lost_objects(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
