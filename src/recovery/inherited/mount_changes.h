// Inherits the unlinks and the reused names of a replaced job's mount.
#pragma once

#include <set>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

void register_mount_search_task(engine::TaskRegistry& registry);

// Adds the keys of the directories that the mount of `job` has modified, and the tasks of scan_mount_orphans.
void collect_mount_changes(engine::StageRunner& runner, const job::RecoveryJob& job,
                           std::set<uint64_t>& directory_keys, std::vector<engine::TaskSpec>& orphan_tasks);

// Returns the tasks of scan_mount_names.
std::vector<engine::TaskSpec> make_name_tasks(const std::set<uint64_t>& directory_keys);

void scan_mount_orphans(engine::TaskContext& context);
// The stage's parameter is the metadata pool, and evidence::kEvidenceDataset must be a side input.
void scan_mount_names(engine::TaskContext& context);

}  // namespace nsrebuild::recovery
