// Refuses a plan if the scan has read a data PG from a replica that differs from another copy. See
// journal/replica-scan.md.
#pragma once

#include "admin/pool_conditions.h"
#include "job/recovery_job.h"

namespace nsrebuild::recovery {

class ScannedReplicaCheck {
 public:
  explicit ScannedReplicaCheck(const job::RecoveryJob& job) : job_(job) {}

  // Digests the copies in a branch. Call it after the scan.
  void start_digests(engine::Coordinator& coordinator);
  // Call it after the check for outside writes, because a write between two digests makes them differ too.
  void require_equal_copies();

 private:
  void compare_copies(engine::Coordinator& coordinator);

  const job::RecoveryJob& job_;
  std::set<std::string> differing_pg_ids_;
  std::vector<admin::DifferingObject> differing_objects_;
  std::unique_ptr<engine::Branch> branch_;  // It sets the two members above.
};

}  // namespace nsrebuild::recovery
