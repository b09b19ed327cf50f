// Jobs are stored by filesystem id. A rebuilt monitor store gives out the ids anew, so the jobs in a shared
// state pool can appear under another filesystem.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Throws Error(kRefused) if the metadata pool of `job` is that of a filesystem other than `filesystem`.
void require_own_job(const RecoveryJob& job, const store::FilesystemInfo& filesystem);
// RecoveryJob::open with require_own_job, for a job that a command's arguments select.
RecoveryJob open_own_job(const Backend& backend, const JobSelector& selector);

}  // namespace nsrebuild::job
