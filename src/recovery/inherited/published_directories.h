// Lists the directories in which a replaced job has already decided between the journals' dentries. It has
// not reset the journals, and its dirfrags do not record why a dentry has lost.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is a replaced job since which no MDS has run.
void add_published_directory_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

// Writes planner::kPublishedDirectoriesDataset. The stage's parameter is the metadata pool, and
// evidence::kEvidenceDataset and evidence::kSystemEvidenceDataset must be side inputs.
void scan_published_directories(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
