// No StatePointer names a job that has not written, so another --state-pool can start a second series.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Calls `visit` for the jobs of `filesystem` since which no MDS has run, in the default state pool and the
// pools that nsrebuild has created, except `state_pool`. Skips the rest of a pool after an Error, also one of
// `visit`. Returns the names of those pools.
std::vector<std::string> visit_jobs_in_other_pools(const Backend& backend,
                                                   const store::FilesystemInfo& filesystem,
                                                   store::PoolId state_pool,
                                                   const std::function<void(const RecoveryJob&)>& visit);

}  // namespace nsrebuild::job
