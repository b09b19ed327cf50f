// Jobs are stored by filesystem id. A rebuilt monitor store gives out the ids anew, so the jobs in a shared
// state pool can appear under another filesystem.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Describes the filesystem of `job`, unless that is `filesystem`. Its MDS map need not exist.
std::optional<std::string> describe_other_owner(const RecoveryJob& job,
                                                const store::FilesystemInfo& filesystem);
// Throws Error(kRefused) if describe_other_owner returns a description.
void require_own_job(const RecoveryJob& job, const store::FilesystemInfo& filesystem);
// RecoveryJob::open with require_own_job, for a job that a command's arguments select.
RecoveryJob open_own_job(const Backend& backend, const JobSelector& selector);

}  // namespace nsrebuild::job
