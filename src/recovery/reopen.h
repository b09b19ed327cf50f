// The reopen phase. Each function may be interrupted at any step and called again.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Revokes the mount lease, and writes the objects of recovery/system_objects.h. Ends in Phase::kRepaired.
// `statistics_branch` is that of publish::Publication, and may be null. `stays_offline`: a later
// request calls activate_ranks.
void finish_repair(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                   engine::Branch* statistics_branch, bool stays_offline);

// Lets MDS daemons take the ranks, and waits until all are active. Ends in Phase::kFinished.
void activate_ranks(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Keeps MDS daemons out again after an interrupted activate_ranks. Throws Error(kRefused) if one has started.
void suspend_activation(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
