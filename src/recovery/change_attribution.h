// Finds the changed objects that neither the plan nor a mount accounts for.
#pragma once

#include <optional>
#include <string>

#include "job/recovery_job.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {

void register_attribution_task(engine::TaskRegistry& registry);

// `dataset` is a result of PoolComparison::list_changed_objects. Returns one of its objects that the job and
// its mounts have not changed.
std::optional<scan::ChangedObject> find_outside_change(engine::StageRunner& runner,
                                                       const job::RecoveryJob& job,
                                                       const std::string& dataset, const std::string& phase);

}  // namespace nsrebuild::recovery
