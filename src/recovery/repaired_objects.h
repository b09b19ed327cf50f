// Lists the versions that a repair has given its objects. With the scan's manifests they describe the pools
// at the end of a repair without a mount's writes. See journal/outside-writers.md.
#pragma once

#include <string>

#include "job/recovery_job.h"
#include "scan/pool_state.h"

namespace nsrebuild::recovery {

void register_repaired_object_task(engine::TaskRegistry& registry);

// Returns the value of PoolBaseline::override_dataset for `states`, which were queried after the last write.
// It reads only the system objects, and requires that publish::complete_planned_writes has returned true.
std::string read_repaired_versions(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                   const scan::PoolStates& states, const std::string& progress_label);

}  // namespace nsrebuild::recovery
