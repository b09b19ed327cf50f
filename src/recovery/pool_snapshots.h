// Asks the monitors and a sample of objects what a new job must know of snapshots before its scan.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Uses the pools and pool_snap_sequence of `settings`.
merge::PoolSnapshots survey_pool_snapshots(const job::Backend& backend, const merge::Settings& settings);

}  // namespace nsrebuild::recovery
