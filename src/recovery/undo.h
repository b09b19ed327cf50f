// Ends a job without finishing it.
#pragma once

#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Restores the prior contents of every planned object, and returns the outcome. Throws Error(kRefused), with
// nothing changed, if an MDS has run or a mount has written.
std::string undo_job(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Moves the job to Phase::kAbandoned, so that its processes start no more writes, and revokes the mount
// lease. Throws Error(kRefused) if the job's repair has ended since the caller saw `observed_phase`.
job::Control mark_abandoned(const job::RecoveryJob& job, job::Phase observed_phase);

// Gives each planned object of an abandoned job a new version, so that the writes already started fail. Also
// restores its prior contents, unless an MDS or a client may have built on the planned ones: a half-written
// move is poorer evidence for the next job than the original damage.
void roll_back_abandoned_job(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
