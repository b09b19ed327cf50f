// Revokes the owners that an earlier release has inferred and published, unless a client has set another one.
#pragma once

#include <map>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is the replaced job. `successors` has, by number, the commit bands of the later jobs whose writes
// have stayed.
void add_owner_tasks(const job::RecoveryJob& job,
                     const std::map<uint64_t, std::vector<job::CommitBand>>& successors,
                     std::vector<engine::TaskSpec>& tasks);

// The stage's parameter is the metadata pool, and evidence::kEvidenceDataset must be a side input.
void scan_inferred_owners(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
