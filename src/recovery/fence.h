// The fence phase: keeps MDS daemons and the filesystem's former clients from writing during the job.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Keeps the filesystem not joinable, and blocklists the clients in its session maps, and those that are
// connected with a key for only this filesystem.
void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Blocklists the clients whose sessions only a journal records. Runs after the scan.
void fence_journal_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
