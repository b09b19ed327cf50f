// Detects an offline tool, or new damage, that changes the filesystem while its plan waits for review.
// The guards of publication cover only the objects that the plan changes; this covers all of them.
#pragma once

#include <optional>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Stores the version of every PG of the filesystem's pools, unless the job already has them.
void record_pool_versions(engine::Coordinator& coordinator, const RecoveryJob& job);

// Names a PG that was written since record_pool_versions. Returns nullopt if there is none, if no versions
// are recorded, or once the job or a mount may have written. Skips a pool whose PG count has changed.
std::optional<std::string> find_modified_pg(const RecoveryJob& job);

}  // namespace nsrebuild::job
