// Refuses a plan whose scan has read fewer objects or dentries than the OSDs have. The comparison of the
// replicas misses that if the plan does not change the object, or if the scanned OSD has since failed.
#pragma once

#include "job/recovery_job.h"
#include "scan/pool_state.h"

namespace nsrebuild::recovery {

void register_replica_count_task(engine::TaskRegistry& registry, store::Cluster& cluster);

// Compares each PG's listed objects with its statistics, unless it has been written since `scanned_states`,
// or is among `skipped_pg_ids`. Refuses `job` until it is replaced.
void require_complete_listings(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               const scan::PoolStates& scanned_states, uint64_t listed_object_count,
                               const std::set<std::string>& skipped_pg_ids);

// Compares the key count of each scan::IncompleteDirfrag with its copies, and refuses likewise.
void require_complete_dirfrags(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
