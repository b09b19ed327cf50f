// Inherits the ranges of the data pools that have lost objects: see planner/damaged_ranges.h.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is a replaced job since which no MDS has run.
void add_damaged_range_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

// Appends to rules::kPoolGapsDataset. Release 0.4.0 stored no ranges, so its plan's recreated objects give
// them.
void scan_damaged_ranges(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
