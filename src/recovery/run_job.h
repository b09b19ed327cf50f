// The flow of `recover` and `plan` around their requests.
#pragma once

#include "recovery/recovery.h"

namespace nsrebuild::recovery {

// Calls `run_job` with the job that `start_job` returns for `options`. The driver of a resumed job may find
// an outside write and refuse. Both are then called once more, which replaces that job.
void start_and_run_job(JobOptions options,
                       const std::function<job::RecoveryJob(const JobOptions&)>& start_job,
                       const std::function<void(const job::RecoveryJob&)>& run_job);

}  // namespace nsrebuild::recovery
