// Refuses a plan whose evidence differs from another OSD's copy. The scan reads one copy of each object, and
// no other copy ever changes the plan. journal/bad-primary-copies.md has the reasons.
#pragma once

#include "job/recovery_job.h"
#include "recovery/replica_counts.h"
#include "recovery/replica_digests.h"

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

  // Digests the copies of the metadata pool in a branch. Call it just before the scan, which it follows.
  void start_digests();

  // Throws Error(kRefused), with the repair, if the copies of an object differ. Adds the findings about
  // unread copies to the audit log and to `summary`.
  void compare_planned_objects(plan::PlanSummary& summary);

  // Refuses likewise if the scan has omitted objects or dentries.
  void require_complete_scan();

  // Refuses if the scan has read other dirfrags than the digests. Call it after the check for outside writes.
  void require_digested_scan(const scan::ScanTotals& totals) const;

 private:
  bool wait_for_down_osds() const;
  // Waits for the digests. Returns the keys at which librados has to compare the copies, and safely can.
  engine::RangeSet wait_for_unproven_keys();
  OmittedObjects find_omitted_objects() const;
  engine::RangeSet choose_compared_keys();

  engine::Coordinator& coordinator_;
  const job::RecoveryJob& job_;
  store::ReplicaComparator* comparator_;
  engine::Duration start_time_;
  std::set<store::PoolId> pools_;  // Those with replicas.
  std::map<int32_t, uint32_t> down_osds_;
  DigestResult digests_;
  std::unique_ptr<engine::Branch> digest_branch_;  // It sets digests_.
};

// For a sealed plan, before each series of writes: compares again the objects with a copy that could not be
// read, and refuses likewise.
void require_equal_replicas(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Returns the ids of the PGs in which the latest comparison could not read a copy, at most 10,000.
std::vector<std::string> read_unread_replica_pgs(const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
