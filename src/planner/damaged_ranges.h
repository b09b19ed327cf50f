// The listing positions at which the data pools have lost objects. A repair recreates the objects whose
// absence showed that, so a job stores the ranges for its successor.
#pragma once

#include "engine/job.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// The engine value, a rules::PoolGaps. It is absent if no object seems lost, and in the jobs of 0.4.0.
constexpr std::string_view kDamagedRangesValue = "damaged_ranges";

// Returns the union of the records of rules::kPoolGapsDataset.
rules::PoolGaps read_pool_gaps(engine::DatasetReader& reader);

// Stores the union of parameters.pool_gaps and parameters.damaged_pgs.
void store_damaged_ranges(engine::Coordinator& coordinator, const StageParameters& parameters);

}  // namespace nsrebuild::planner
