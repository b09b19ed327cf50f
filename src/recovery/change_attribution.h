// Finds the changed objects that neither the plan nor a mount accounts for.
#pragma once

#include <optional>
#include <string>

#include "job/recovery_job.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {

void register_attribution_task(engine::TaskRegistry& registry, const job::RecoveryJob& job);

// `dataset` is a result of PoolComparison::list_changed_objects. Returns one of its objects that another
// program has changed.
std::optional<scan::ChangedObject> find_outside_change(engine::StageRunner& runner,
                                                       const std::string& dataset,
                                                       const std::string& progress_label);

}  // namespace nsrebuild::recovery
