// The resolve, connect and plan phases: from the scan's evidence to a plan. They only read the filesystem.
#pragma once

#include "engine/stage.h"
#include "merge/settings.h"
#include "planner/plan.h"

namespace nsrebuild::planner {

void register_tasks(engine::TaskRegistry& registry);

// Runs after the scan. The caller commits the plan by sealing kPlanDatasets with the returned summary.
// `pool_owners` has the name of the other filesystem for each of `settings.detached_pools` that belongs to
// one.
PlanSummary build_plan(engine::StageRunner& runner, const merge::Settings& settings, uint64_t last_failure_id,
                       const std::map<int64_t, std::string>& pool_owners = {});

}  // namespace nsrebuild::planner
