// Finds the files that a replaced job's mount has changed, and whose data another program has written since.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// No MDS may have run since `job` was created.
void add_overwritten_file_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);
// Appends to planner::kLostObjectsDataset. The stage's parameter is the metadata pool.
void scan_overwritten_files(engine::TaskContext& context);

}  // namespace nsrebuild::recovery
