// What a deleted job knew about lost session records. A rollback does not restore every sign of such a loss,
// such as the object versions that show a reverted journal. It is kept in the omap of the job counter.
#pragma once

#include "admin/former_clients.h"

namespace nsrebuild::admin {

struct DeletedJobFence {
  bool has_writes = false;
  FormerClients fence;  // Without its pending and blocklisted clients.
  NSREBUILD_FIELDS(has_writes, fence)
};

// Call it before `job` is deleted. Does nothing unless the job has found that session records are lost.
void store_deleted_job_fence(const job::RecoveryJob& job);

// Returns the records of the deleted jobs since whose creation no MDS has failed, other than at the
// interlock.
std::vector<DeletedJobFence> read_deleted_job_fences(const job::RecoveryJob& job);

}  // namespace nsrebuild::admin
