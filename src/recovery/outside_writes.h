// Detects an offline tool, an unfenced client or new damage that changes the filesystem's objects during a
// job. The guards of publication cover only the objects that the plan changes; this covers all of them, and
// ignores the writes of the job and its mounts, and the objects of other applications in the same pools.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "job/recovery_job.h"
#include "recovery/pg_counter_changes.h"
#include "scan/pool_state.h"

namespace nsrebuild::recovery {

scan::PoolStates query_pool_states(const job::Backend& backend, const evidence::Settings& settings);

// admin::make_pg_surveyor, but it throws StoreError while the unfound objects that an earlier survey has met
// remain. The driver starts again until then, and each survey by tasks would stay in the job's log.
scan::PgSurveyor start_surveys(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               const char* progress_label);

// The counters of the PGs before the scan, or at the last comparison since.
FilesystemCounters read_scan_counters(engine::Coordinator& coordinator);

// Records the PG versions, unless an earlier call has. Then runs `read_filesystem`, which includes the scan,
// `check_scan`, and require_no_outside_write. The checks also run if a stage has
// failed.
void read_without_outside_writes(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                 const std::function<void()>& read_filesystem,
                                 const std::function<void()>& check_scan);

// Records the state of the pools after the last write of a repair that stays offline.
// `has_written_versions` is the result of publish::complete_planned_writes.
void record_repaired_pools(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           bool has_written_versions);
// Returns a dataset with the manifests of at least those objects of that state that the scan has not seen, if
// it is recorded. It may have entries with scan::kRemovedVersion.
std::optional<std::string> find_repaired_manifests(const job::RecoveryJob& job);

// The data pools are omitted only once the job or a mount has written. Each scope includes the PGs whose
// counters show a lost or repaired object.
enum class ComparisonScope : uint8_t {
  kAllPools,
  kMetadataPool,       // A mount that is in use changes most PGs of the data pools.
  kPeeredMetadataPgs,  // The PGs in which RADOS may have lost an object.
};

// Throws Error(kRefused), naming the object, if one has changed since the state was last recorded; the job is
// then stale.
void require_no_outside_write(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                              ComparisonScope scope = ComparisonScope::kAllPools);

// Whether the OSDs may have trimmed clones, and so removed whiteouts, since the scan of `job` began.
bool may_trim_clones(const job::RecoveryJob& job);

// Whether require_no_outside_write has passed in the running request, which has had no long gap since.
bool has_request_compared_pools(engine::Coordinator& coordinator);

// Returns why require_no_outside_write has refused the job, if it has.
std::optional<std::string> read_outside_write(const job::RecoveryJob& job);

// Whether a request failed with `error` for that reason. A command that has resumed the job then replaces it.
inline bool is_outside_write_refusal(const job::RecoveryJob& job, const Error& error) {
  return error.get_exit_code() == ExitCode::kRefused && read_outside_write(job);
}

// read_outside_write after a new check, for a command that has submitted no request. If PG versions have
// changed, that takes a request, which `worker` may run. A job that has no plan, a running request, an
// unfinished publication or an unreachable PG is not checked now, but by its driver.
std::optional<std::string> find_outside_write(const job::RecoveryJob& job,
                                              const engine::WorkerOptions& worker);

}  // namespace nsrebuild::recovery
