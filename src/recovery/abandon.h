// Ends a job that a later one replaces: see journal/job-replacement.md.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

void register_abandon_tasks(engine::TaskRegistry& registry);

// Moves the job to Phase::kAbandoned, or to Phase::kRetired if it has written nothing, and revokes the mount
// lease. Throws Error(kRefused) if the job's repair has ended since the caller saw `observed_phase`.
job::Control mark_abandoned(const job::RecoveryJob& job, job::Phase observed_phase);

// Takes a job from Phase::kAbandoned to Phase::kRetired. It rolls the job's writes back, so that the next
// job's options apply everywhere, unless an MDS or a mount may have built on them or the plan is damaged.
// Otherwise it completes the mount's transactions and the reset of the logs. If only a mount's writes prevent
// the rollback, it rolls back the publications that have not switched their views. Whatever is still half
// done is evidence for the next job: see recovery/inherited_evidence.h.
// For a job that is already retired, it only restores the damaged entries of the move log.
void retire_abandoned_job(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
