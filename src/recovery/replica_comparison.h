// Refuses a plan that would destroy what another OSD's copy still has. The scan reads only the primary's copy
// of each object, and no other copy ever changes the plan. journal/bad-primary-copies.md has the reasons.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// The requests of the objects with a copy that could not be read. It is sealed with the plan.
constexpr char kUnreadReplicasDataset[] = "unread_replicas";

void register_replica_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job);

// The comparison for one plan. It runs no stage if no pool of the filesystem has replicas.
class ReplicaComparison {
 public:
  // Records which OSDs are down when the job begins.
  ReplicaComparison(engine::Coordinator& coordinator, const job::RecoveryJob& job);

  // Call it before the PG versions are recorded, because it raises them.
  void enable_replica_reads() const;

  // Throws Error(kRefused), with the repair, if the copies of an object differ. Adds the findings about
  // unread copies to the audit log and to `summary`.
  void compare_planned_objects(plan::PlanSummary& summary) const;

  // Refuses likewise if the scan has omitted objects or dentries.
  void require_complete_scan() const;

 private:
  bool wait_for_down_osds() const;
  std::vector<std::string> find_omitted_objects() const;

  engine::Coordinator& coordinator_;
  const job::RecoveryJob& job_;
  store::ReplicaComparator* comparator_;
  engine::Duration start_time_;
  std::set<store::PoolId> pools_;  // Those with replicas.
  std::map<int32_t, uint32_t> down_osds_;
};

// For a sealed plan, before each series of writes: compares again the objects with a copy that could not be
// read, and refuses likewise.
void require_equal_replicas(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Returns the ids of the PGs in which the latest comparison could not read a copy, at most 10,000.
std::vector<std::string> read_unread_replica_pgs(const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
