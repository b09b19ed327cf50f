// Refuses a plan if the scan has read a data PG from a replica that differs from the primary. See
// journal/replica-scan.md.
#pragma once

#include "admin/pool_conditions.h"
#include "engine/range_set.h"
#include "job/recovery_job.h"

namespace nsrebuild::recovery {

class ScannedReplicaCheck {
 public:
  explicit ScannedReplicaCheck(const job::RecoveryJob& job) : job_(job) {}

  // Reads the primaries in a branch. Call it after the scan.
  void start_comparison(engine::Coordinator& coordinator);
  // Call it after the check for outside writes, because a write since the scan makes a difference too.
  void require_equal_copies();

 private:
  void compare_copies(engine::Coordinator& coordinator);
  void describe_differences(engine::Coordinator& coordinator, const store::PoolInfo& pool,
                            const engine::RangeSet& differing_keys);

  const job::RecoveryJob& job_;
  std::set<std::string> differing_pg_ids_;
  std::set<std::string> unnamed_pg_ids_;  // Those that can be scrubbed, and have none of differing_objects_.
  std::vector<admin::DifferingObject> differing_objects_;
  std::unique_ptr<engine::Branch> branch_;  // It sets the members above.
};

}  // namespace nsrebuild::recovery
