// Stops a job whose filesystem an MDS has used.
#pragma once

#include <atomic>

#include "job/filesystem_writer.h"

namespace nsrebuild::job {

// Throws Error(kRefused) if `job` is stale. Otherwise returns the filesystem's MDS map.
store::FilesystemInfo require_not_stale(const RecoveryJob& job);

// Throws the same Error for another `reason`.
[[noreturn]] void throw_stale_job(const RecoveryJob& job, const std::string& reason);

// Throws Error(kRefused) if an earlier release planned `job`. A plan does not show whether a rule that was
// corrected since has applied.
void require_current_format(const RecoveryJob& job);

// For the driver: like require_not_stale, and makes a joinable filesystem not joinable.
void disable_joinable(engine::Coordinator& coordinator, const RecoveryJob& job);

// Returns a writer whose precondition is the coordinator's lease, `phase`, and that the job is not stale.
FilesystemWriter make_driver_writer(engine::Coordinator& coordinator, const RecoveryJob& job, Phase phase);

// For tasks. One per process, so that the load on the monitors does not grow with the task count.
// Thread-safe.
class StalenessCheck {
 public:
  explicit StalenessCheck(RecoveryJob job) : job_(std::move(job)) {}

  // Calls require_not_stale, unless a call that began at most `max_age` ago has succeeded. The first call
  // also fetches the OSD map that blocklists the filesystem's clients.
  void confirm_not_stale(engine::Duration max_age);

  const RecoveryJob& get_job() const { return job_; }

 private:
  static constexpr engine::Duration kNever = engine::Duration::min();

  RecoveryJob job_;
  std::atomic<engine::Duration> confirmation_time_{kNever};
};

}  // namespace nsrebuild::job
