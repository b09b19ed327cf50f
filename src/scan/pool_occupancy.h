// Counts the objects of each data pool and finds its empty PGs and gaps, through the counters of the scan
// stage.
#pragma once

#include "engine/stage.h"
#include "rules/files/absent_objects.h"
#include "scan/object_counts.h"
#include "scan/pool_walker.h"

namespace nsrebuild::scan {

// Records that the positions in `range` of the pool of `task` hold `object_count` objects.
void count_occupancy(engine::TaskContext& context, const PoolTask& task, engine::KeyRange range,
                     uint64_t object_count);

// `result` is that of the scan stage. The PGs are those that the stage began with.
rules::PoolOccupancies summarize_occupancy(const std::vector<store::PoolId>& data_pools,
                                           const engine::StageResult& result);

// Together they record what find_pool_gaps needs. `manifest` has the objects at the positions in `range`.
void count_file_objects(engine::TaskContext& context, const ObjectCounts& counts);
void count_gaps(engine::TaskContext& context, const PoolTask& task, engine::KeyRange range,
                std::string_view manifest);

void register_gap_task(engine::TaskRegistry& registry);

// `result` is that of the scan stage. For a pool whose PGs have merged, it may run a stage over the
// manifests.
rules::PoolGaps find_pool_gaps(engine::StageRunner& runner, store::Cluster& cluster,
                               const evidence::Settings& settings, const engine::StageResult& result);

}  // namespace nsrebuild::scan
