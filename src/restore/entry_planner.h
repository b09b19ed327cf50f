// Decides which names of a backup return. It changes nothing.
#pragma once

#include "restore/backup_evidence.h"
#include "restore/lost_entry.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

// `inodes` must have their planned changes. `plan` is that of `job`.
LostEntries plan_entries(BackupEvidence& backup, const job::RecoveryJob& job, engine::DatasetReader& plan,
                         const LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds);

}  // namespace nsrebuild::restore
