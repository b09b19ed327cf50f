// The one check before a job writes to the filesystem, and before an MDS may start. Every command, the
// read-write mount and an agent that resumes a job pass through it. A new condition belongs here.
//
// job/filesystem_writer.h repeats the part that can end while the writes are under way.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// What the caller is about to do.
enum class Action : uint8_t {
  kInspect,               // Offer the plan to the operator. The check changes nothing.
  kContinue,              // Run or resume a request that plans or repairs.
  kWrite,                 // Publish, reopen, or write through the mount.
  kWriteAfterScrubCheck,  // kWrite, for start_write_check.
  kStayOffline,           // Keep MDS daemons out again, after an interrupted kStartMds.
  kUndo,                  // Restore the prior contents.
  kRetire,                // Roll back or complete the writes of an abandoned job, which may be stale.
  kStartMds,              // Let MDS daemons serve the repair, and register ranks.
  kAwaitMds,              // Go on with kStartMds. It is polled, so it checks only the phase and the MDS map.
  kAwaitFirstStart,  // kAwaitMds until all ranks are first active, which allows has_failed_read_only_start.
  kSkipRepair,       // Tell the operator to start MDS daemons after `undo`. The check changes nothing.
};

// Throws Error(kRefused), with the step that resolves it, unless `job` may take `action`. Returns the MDS map
// that it has checked. It restores lost blocklist entries and, before a write, stores the job::StatePointer.
// With `coordinator` it compares the pools with the job's evidence; without, it uses the last comparison.
store::FilesystemInfo require_preconditions(const job::RecoveryJob& job, Action action,
                                            engine::Coordinator* coordinator = nullptr,
                                            bool omits_data_pools = false);

// require_preconditions for Action::kWrite, as the job::WriteCheck of the layers below.
void require_write_preconditions(const job::RecoveryJob& job);

// Returns require_write_preconditions for one call by the thread of `coordinator`. On a large cluster, its
// search for scrub errors begins now, in a branch.
job::WriteCheck start_write_check(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Returns a branch with the search for scrub errors that the preflight has left to the job, or null.
std::unique_ptr<engine::Branch> start_initial_scrub_check(engine::Coordinator& coordinator,
                                                          const job::RecoveryJob& job);

// The part of require_preconditions that applies before a job is created in `series`, which is absent if its
// state pool does not exist yet. Without `restores_objects`, it changes nothing.
void require_no_unfinished_job_elsewhere(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                         const job::StatePointer& pointer,
                                         const std::optional<job::JobSeries>& series,
                                         bool restores_objects = true);

}  // namespace nsrebuild::recovery
