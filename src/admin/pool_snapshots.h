// Asks the monitors and a sample of objects what a new job must know of snapshots before its scan.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// Uses the pools and pool_snap_sequence of `settings`.
evidence::PoolSnapshots collect_pool_snapshots(const job::Backend& backend,
                                               const evidence::Settings& settings);

}  // namespace nsrebuild::admin
