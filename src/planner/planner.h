// The resolve, connect and plan phases: from the scan's evidence to a plan. They only read the filesystem.
#pragma once

#include "engine/stage.h"
#include "merge/settings.h"
#include "planner/plan.h"

namespace nsrebuild::planner {

void register_tasks(engine::TaskRegistry& registry);

// Runs after the scan. The caller commits the plan by sealing kPlanDatasets with the returned summary.
PlanSummary build_plan(engine::StageRunner& runner, const merge::Settings& settings,
                       uint64_t last_failure_id);

}  // namespace nsrebuild::planner
