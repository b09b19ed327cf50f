// The old journals and purge queues still delete the inodes that a replaced job has linked in
// lost+found/deleted. An MDS purges those, which is a loss only if one was changed there. Without an MDS, the
// mount's changes to them stay, and their hard links, which a journal may still have, do not return.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is the replaced job.
void add_purge_tasks(const job::RecoveryJob& job, bool has_mds_run, std::vector<engine::TaskSpec>& tasks);

// The stage must have evidence::kEvidenceDataset as a side input.
void scan_purged_files(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
