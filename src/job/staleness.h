// Stops a job whose filesystem an MDS has used.
#pragma once

#include <atomic>

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Throws Error(kRefused) if `job` is stale. Otherwise returns the filesystem's MDS map.
store::FilesystemInfo require_not_stale(const RecoveryJob& job);

// Throws the same Error for another `reason`.
[[noreturn]] void throw_stale_job(const RecoveryJob& job, const std::string& reason);

// For the driver: like require_not_stale, and makes a joinable filesystem not joinable.
void disable_joinable(engine::Coordinator& coordinator, const RecoveryJob& job);

// For tasks. One per process, so that the load on the monitors does not grow with the task count.
// Thread-safe.
class StalenessCheck {
 public:
  explicit StalenessCheck(RecoveryJob job)
      : job_(std::move(job)), mutex_(job_.get_backend().runtime.create_mutex()) {}

  // Calls require_not_stale, unless a call that began at most `max_age` ago has succeeded. It fetches
  // an OSD map first if this object never has.
  void confirm_not_stale(engine::Duration max_age);
  // For a task that only reads. It does the same, but the first check is `interval` after the first call: the
  // driver has just checked, and all agents start at once.
  void watch_staleness(engine::Duration interval);
  // Calls Cluster::wait_for_latest_osd_map, unless an earlier call has returned at least `min_epoch`.
  void fetch_osd_map(uint64_t min_epoch = 0);

  const RecoveryJob& get_job() const { return job_; }

 private:
  static constexpr engine::Duration kNever = engine::Duration::min();

  RecoveryJob job_;
  const std::unique_ptr<engine::Mutex> mutex_;   // Lets concurrent callers share one monitor command.
  std::atomic<uint64_t> osd_map_epoch_end_ = 0;  // 1 + the epoch of the latest fetch.
  std::atomic<engine::Duration> confirmation_time_{kNever};
  std::atomic<engine::Duration> watch_start_time_{kNever};
};

}  // namespace nsrebuild::job
