// Selects the objects whose other copies may have what the plan overwrites or reports as lost.
#pragma once

#include <set>

#include "engine/stage.h"
#include "evidence/settings.h"
#include "store/replica_comparator.h"

namespace nsrebuild::recovery {

// Under scan::get_manifest_key of the object, so that those of a PG are adjacent.
constexpr Dataset<store::ReplicaRequest> kReplicaRequestsDataset{"replica_requests"};

void register_replica_selection_task(engine::TaskRegistry& registry);

// Writes kReplicaRequestsDataset for the objects in `pools`. Runs after planner::build_plan. Returns its
// record count.
uint64_t select_replica_requests(engine::StageRunner& runner, const evidence::Settings& settings,
                                 const std::set<store::PoolId>& pools);

}  // namespace nsrebuild::recovery
