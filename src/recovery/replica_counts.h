// Refuses a plan whose scan has read fewer objects or dentries than the OSDs have. The comparison of the
// replicas misses that if the plan does not change the object, or if the scanned OSD has since failed.
#pragma once

#include "engine/range_set.h"
#include "job/recovery_job.h"

namespace nsrebuild::recovery {

void register_replica_count_task(engine::TaskRegistry& registry, store::Cluster& cluster);

struct OmittedObjects {
  std::vector<std::string> descriptions;  // Of each deficit.
  bool is_total_equal = false;            // Every PG has exact statistics, and the scan has listed their sum.
  NSREBUILD_FIELDS(descriptions, is_total_equal)
};

// Compares each PG's listed objects with its statistics, unless it has been written since the scan began, or
// is among `skipped_pg_ids`.
OmittedObjects list_omitted_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                    uint64_t listed_object_count,
                                    const std::set<std::string>& skipped_pg_ids);

// Unless `omissions` is empty, refuses `job` until it is replaced.
void require_no_omission(const job::RecoveryJob& job, std::vector<std::string> omissions);

// Compares the key count of each scan::IncompleteDirfrag in `keys` with its copies, and refuses likewise.
void require_complete_dirfrags(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               const engine::RangeSet& keys);

}  // namespace nsrebuild::recovery
