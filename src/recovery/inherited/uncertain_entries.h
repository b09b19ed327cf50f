// Inherits the findings `entries-uncertain`. A replaced job's writes can remove the uncounted entries by
// which it explained a deficit as a rename.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is a replaced job since which no MDS has run.
void add_uncertain_entry_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

// Writes planner::kUncertainEntriesDataset.
void scan_uncertain_entries(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
