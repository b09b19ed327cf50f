// Checks the decisions before place_inodes: a file that check/purged_files.h shows to be purged keeps no
// name, and displaces no file that has its data. A correction is a further decision, so the later stages
// derive the statistics, link counts, snapshots and findings from it as from any other.
#pragma once

#include <span>

#include "engine/groups.h"
#include "planner/records.h"

namespace nsrebuild::planner {

struct DisplacedFile {
  InodeNumber parent = 0;
  std::string name;
  InodeNumber inode = 0;
  std::optional<evidence::StoredPrimary> dentry;  // As in rules::LinkDecision.
  NSREBUILD_FIELDS(parent, name, inode, dentry)
};
// Key: the displaced inode. The records whose eviction is cancelled.
constexpr Dataset<DisplacedFile> kReturnedNamesDataset{"check_returned_names"};
// Key: the inode that took the name.
constexpr Dataset<DisplacedFile> kDisplacedFilesDataset{"check_displaced_files"};

// By inode: writes kDisplacedFilesDataset.
void list_displaced_files(engine::TaskContext& context);
// By file without data: adds decisions, and writes kReturnedNamesDataset.
void check_purged_files(engine::TaskContext& context);

// For place_inodes: removes the cancelled evictions from the `decisions` of the inode with `key`.
void cancel_evictions(engine::GroupReader<DisplacedFile>& returned_names, uint64_t key,
                      std::vector<rules::LinkDecision>& decisions);

}  // namespace nsrebuild::planner
