// Detects an offline tool, or new damage, that changes the filesystem while its job is not running.
// The guards of publication cover only the objects that the plan changes; this covers all of them.
#pragma once

#include <optional>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::job {

// The points of a job after which it writes nothing to the filesystem for some time.
enum class VersionPoint : uint8_t {
  kScanStart,
  kPlanEnd,    // Of a request that stops after the plan.
  kRepairEnd,  // Of a request that keeps the filesystem offline.
};

// Stores the version of every PG of the filesystem's pools, unless the job has them for `point`. Thread-safe.
void record_pool_versions(const RecoveryJob& job, VersionPoint point);

// Says how the pools have changed since the latest point from `first_point` on that has versions. Returns
// nullopt if they have not, if there is no such point, or if the job or a mount may have written since.
std::optional<std::string> find_outside_write(const RecoveryJob& job, VersionPoint first_point);

}  // namespace nsrebuild::job
