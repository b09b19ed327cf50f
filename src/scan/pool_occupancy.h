// Counts the objects of each data pool and finds its empty PGs, through the counters of the scan stage.
#pragma once

#include "engine/stage.h"
#include "merge/absent_objects.h"

namespace nsrebuild::scan {

// Records that the positions in `range` of `pool` hold `object_count` objects.
void count_occupancy(engine::TaskContext& context, store::PoolId pool, engine::KeyRange range,
                     uint64_t object_count);

// `pool_tasks` are those of make_pool_tasks, and `result` is that of their stage.
merge::PoolOccupancies summarize_occupancy(const std::vector<engine::TaskSpec>& pool_tasks,
                                           const engine::StageResult& result);

}  // namespace nsrebuild::scan
