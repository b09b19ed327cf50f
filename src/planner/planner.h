// The resolve, connect and plan phases: from the scan's evidence to a plan. They only read the filesystem.
#pragma once

#include "engine/job.h"
#include "evidence/settings.h"
#include "plan/object_locality.h"
#include "plan/plan.h"
#include "rules/files/absent_objects.h"
#include "store/cluster.h"

namespace nsrebuild::planner {

void register_tasks(engine::TaskRegistry& registry);

// They must be the same in every call for one job, except `filesystem`.
struct PlanInputs {
  evidence::Settings settings;
  store::FilesystemInfo filesystem;
  rules::PoolOccupancies pool_occupancies;
  plan::PrimaryHosts primary_hosts;
};

// Runs after the scan. The caller commits the plan by sealing kPlanDatasets and kSystemChangesDataset with
// the returned summary.
plan::PlanSummary build_plan(engine::Coordinator& coordinator, const PlanInputs& inputs);

}  // namespace nsrebuild::planner
