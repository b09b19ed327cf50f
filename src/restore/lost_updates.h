// Finds the surviving inodes that are older in the filesystem than in a backup. The job could not know them.
#pragma once

#include "restore/backup_evidence.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

enum class LostUpdate : uint8_t {
  kOther,
  // Of a directory's owner, mode, ACLs or location. Whatever is opened below it may reach the wrong users.
  kAccess,
};

// Examines those of `inodes` that are not among `lost_inodes`.
std::map<uint64_t, LostUpdate> find_lost_updates(BackupEvidence& backup, std::vector<uint64_t> inodes,
                                                 const LostInodes& lost_inodes, const ParallelMds& mds);

}  // namespace nsrebuild::restore
