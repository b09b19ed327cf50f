// Decides which names of a backup return. It changes nothing.
#pragma once

#include "restore/backup_evidence.h"
#include "restore/lost_entry.h"
#include "restore/name_losses.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

// `inodes` must have their planned changes. `backups` are newest first. An older one adds only the names of
// damaged dirfrags.
LostEntries plan_entries(std::span<BackupEvidence> backups, const NameLosses& losses,
                         const LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds);

}  // namespace nsrebuild::restore
