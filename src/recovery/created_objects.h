// Checks the objects that a repair has created, which the scan's manifest does not list.
#pragma once

#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {

void register_created_object_task(engine::TaskRegistry& registry);

// Returns an object that the plan creates, and that is absent. `changes_dataset` is a result of
// PoolComparison::list_changed_objects, and identifies the comparison.
std::optional<scan::ChangedObject> find_missing_created_object(engine::StageRunner& runner,
                                                               const std::string& changes_dataset,
                                                               const std::string& progress_label);

}  // namespace nsrebuild::recovery
