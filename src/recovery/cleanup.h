// Deletes a job's state.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Replaces the corrupt records of the jobs before a repair that an MDS has served, so that those can be
// listed and deleted.
void salvage_superseded_jobs(const job::Backend& backend, const job::JobCounter& counter);

// Throws Error(kRefused), with nothing deleted, if a command is running on the job, if the filesystem is
// incomplete without it, or if the job has changed the filesystem and its audit log is neither exported nor,
// with `discards_audit_log`, given up.
void clean_up_job(const job::RecoveryJob& job, bool discards_audit_log,
                  const engine::WorkerOptions& worker = {});

}  // namespace nsrebuild::recovery
