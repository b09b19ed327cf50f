// Recreates the objects without which a job that still matters would count as deleted.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Stores which jobs `job` requires. For a stale repair that was kept, only its control record says so
// otherwise.
void record_required_predecessors(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Stores that the job has ended the incident, which only its control record says otherwise.
void record_finished_repair(engine::Coordinator& coordinator);

// Restores a lost or damaged job counter. A job of an unfinished repair that has lost its job object or its
// control object cannot be resumed afterwards, and its writes and its move log stay. A corrupt control record
// counts as lost.
void restore_lost_job_objects(const job::Backend& backend, const job::JobCounter& counter,
                              const store::FilesystemInfo& filesystem);

// Returns encoded JobParameters, without options, with which the job at `location` can be retired.
std::string rebuild_job_parameters(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                   const engine::JobLocation& location);

// Throws Error(kRefused) if `job` only seems to have no writes, because it has lost its control object.
// It first restores that object for a finished or a replaced job, which decides what `job` may release.
void require_control_object(const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
