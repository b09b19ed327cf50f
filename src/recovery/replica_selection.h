// Selects the objects whose other copies may have what the plan overwrites or reports as lost.
#pragma once

#include "engine/range_set.h"
#include "engine/stage.h"
#include "evidence/settings.h"
#include "store/replica_comparator.h"

namespace nsrebuild::recovery {

// Under scan::get_manifest_key of the object, so that those of a PG are adjacent.
constexpr Dataset<store::ReplicaRequest> kReplicaRequestsDataset{"replica_requests"};

void register_replica_selection_task(engine::TaskRegistry& registry);

// Writes kReplicaRequestsDataset, in `selected_keys` only. Runs after planner::build_plan.
void select_replica_requests(engine::StageRunner& runner, const evidence::Settings& settings,
                             const engine::RangeSet& selected_keys);

}  // namespace nsrebuild::recovery
