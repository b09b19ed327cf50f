// Deletes a job's state.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Throws Error(kRefused), with nothing deleted, if a command is running on the job, if the filesystem is
// incomplete without it, or if the job has changed the filesystem and its audit log is neither exported nor,
// with `discards_audit_log`, given up.
void clean_up_job(const job::RecoveryJob& job, bool discards_audit_log,
                  const engine::WorkerOptions& worker = {});

}  // namespace nsrebuild::recovery
