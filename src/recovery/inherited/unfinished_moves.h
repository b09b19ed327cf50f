// Inherits the dentries that a replaced job has removed from their sources and not stored at their targets.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

std::vector<engine::TaskSpec> make_move_tasks(const job::RecoveryJob& job,
                                              const job::RecoveryJob& predecessor, bool has_mds_run);

// The stage's parameter is the metadata pool, and evidence::kEvidenceDataset must be a side input.
void scan_unfinished_moves(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
