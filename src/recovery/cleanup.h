// Deletes a job's state.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Throws Error(kRefused), with nothing deleted, if the job is partly published or partly undone, or if it has
// changed the filesystem and its audit log is neither exported nor, with `discards_audit_log`, given up.
void clean_up_job(const job::RecoveryJob& job, bool discards_audit_log);

}  // namespace nsrebuild::recovery
