// Inherits the rest of each inode's snapshot repair that a replaced job has begun. Such a repair spans
// dirfrags: a snapshot dentry replaces a removed head dentry, and takes its owner and mode from an old_inode
// in the primary dentry. A subtree may have only some of them.
#pragma once

#include <span>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

void register_snapshot_repair_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job);

// `predecessors` are the replaced jobs since which no MDS has run. Appends to evidence::kEvidenceDataset,
// which must already have their unfinished moves.
void inherit_snapshot_repairs(engine::StageRunner& runner, const job::RecoveryJob& job,
                              std::span<const job::RecoveryJob> predecessors);

}  // namespace nsrebuild::recovery
