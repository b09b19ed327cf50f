// The resolve, connect and plan phases: from the scan's evidence to a plan. They only read the filesystem.
#pragma once

#include "engine/job.h"
#include "evidence/settings.h"
#include "plan/plan.h"

namespace nsrebuild::planner {

void register_tasks(engine::TaskRegistry& registry);

struct PoolOwner {
  std::string filesystem_name;
  bool may_be_former_name = false;  // Of the filesystem that is planned: only the pool's tag has the name.
};
// For each of evidence::Settings::detached_pools that seems to belong to another filesystem.
using PoolOwners = std::map<int64_t, PoolOwner>;

// Starts the shuffle of the evidence that exists so far, so that build_plan need not wait for it.
void merge_evidence(engine::StageRunner& runner);

// Runs in a branch while the objects are built. Its summary has the tables and the findings about inodes.
using DecisionCallback = std::function<void(engine::Coordinator&, const plan::PlanSummary&)>;

// Runs after the scan. The caller commits the plan by sealing kPlanDatasets with the returned summary.
plan::PlanSummary build_plan(engine::Coordinator& runner, const evidence::Settings& settings,
                             uint64_t last_failure_id, const PoolOwners& pool_owners = {},
                             const DecisionCallback& on_decided = {});

}  // namespace nsrebuild::planner
