// The ambiguous clients of deleted jobs, which the monitors may no longer list. They are kept in the omap of
// the job counter.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// Call it before `job` is deleted.
void store_clients_of_deleted_job(const job::RecoveryJob& job);

// Covers the deleted jobs since whose creation no MDS has failed, other than at the interlock.
std::vector<store::ClientInstance> read_clients_of_deleted_jobs(const job::RecoveryJob& job);

}  // namespace nsrebuild::admin
