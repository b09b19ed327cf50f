// Inherits the ranges of the data pools that have lost objects: see planner/damaged_ranges.h.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is a replaced job since which no MDS has run.
void add_damaged_range_task(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

// Appends to rules::kPoolGapsDataset.
void scan_damaged_ranges(engine::TaskContext& context);

}  // namespace nsrebuild::recovery
