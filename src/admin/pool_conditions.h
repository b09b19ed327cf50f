// The states of a filesystem's pools from which no right tree can be planned. Each function throws
// Error(kRefused) with the remedy.
#pragma once

#include "job/recovery_job.h"
#include "scan/pg_survey.h"
#include "store/replica_comparator.h"

namespace nsrebuild::admin {

constexpr char kPgRepairAdvice[] =
    "if the primary has the bad copy, run `ceph osd primary-affinity OSD 0` before `ceph pg repair`, which "
    "could otherwise overwrite the good copies (see \"After a scrub error\" in the runbook)";

// An object whose copies a comparison has found to differ.
struct DifferingObject {
  store::PoolId pool = 0;
  std::string pg_id;
  store::ReplicaRequest request;
  NSREBUILD_FIELDS(pool, pg_id, request)
};

class InconsistentPgsError : public Error {
 public:
  // Only a deep scrub shows the repair of `pg_ids`. For `objects`, equal copies show it too.
  InconsistentPgsError(const std::string& message, std::set<std::string> pg_ids,
                       std::vector<DifferingObject> objects = {})
      : Error(message, ExitCode::kRefused), pg_ids_(std::move(pg_ids)), objects_(std::move(objects)) {}
  // Refuses the first write of `job`, and its successor until the PGs are repaired.
  void store_refusal(const job::RecoveryJob& job) const;

 private:
  std::set<std::string> pg_ids_;
  std::vector<DifferingObject> objects_;
};

scan::PgSurveyor make_pg_surveyor(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                  std::string progress_label);

// Refuses if another filesystem uses a pool of `filesystem`, and is in service or has files of its own.
void require_exclusive_pools(const job::Backend& backend, const store::FilesystemInfo& filesystem);

// Refuses if a scrub has found errors in a PG of `pool`: a scan reads only the primary's copy.
// With `asks_only_monitors`, the caller must go on to the check for a job.
void require_consistent_pgs(store::Cluster& cluster, const store::PoolInfo& pool,
                            bool asks_only_monitors = false);
// The same for all pools of `job`. The refusal is stored, because a PG's repair changes no object version and
// would leave the plan valid.
void require_consistent_pgs(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem);
// The same, by tasks on a large cluster.
void require_consistent_pgs(const job::RecoveryJob& job, const scan::PgSurveyor& surveyor);
// Refuses `job` if InconsistentPgsError::store_refusal has been called for it.
void require_no_stored_refusal(const job::RecoveryJob& job);
// Refuses a new job until a deep scrub has found no error in the PGs that `previous_job`, which may be null,
// or a job in another state pool has refused. Ceph can forget an error without a repair. A PG that only a
// comparison has refused also passes if all copies of its differing objects are now read and equal.
void require_repaired_pgs(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const job::RecoveryJob* previous_job);

}  // namespace nsrebuild::admin
