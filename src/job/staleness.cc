#include "job/staleness.h"

#include <fmt/format.h>

#include <mutex>

namespace nsrebuild::job {

void throw_stale_job(const RecoveryJob& job, const std::string& reason) {
  throw Error(fmt::format("job {0} is stale: {1}. To start a new job, run `ceph fs fail {2}` and then "
                          "`nsrebuild recover --fs {2}`",
                          job.get_number(), reason, job.get_parameters().filesystem_name),
              ExitCode::kRefused);
}

store::FilesystemInfo require_not_stale(const RecoveryJob& job) {
  store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  if (const std::optional<std::string> reason = job.find_stale_reason(filesystem))
    throw_stale_job(job, *reason);
  return filesystem;
}

void disable_joinable(engine::Coordinator& coordinator, const RecoveryJob& job) {
  if (!require_not_stale(job).joinable) return;
  coordinator.confirm_lease();
  store::Cluster& cluster = job.get_backend().cluster;
  const std::string& name = job.get_parameters().filesystem_name;
  cluster.set_joinable(name, false);
  // A monitor command has no guard. If this process was frozen before it, the filesystem may be in service.
  if (!cluster.get_filesystem(name).up_ranks.empty()) cluster.set_joinable(name, true);
  require_not_stale(job);
}

void StalenessCheck::confirm_not_stale(engine::Duration max_age) {
  fetch_osd_map();
  engine::Runtime& runtime = job_.get_backend().runtime;
  const auto is_confirmed = [this, earliest_time = runtime.get_monotonic_time() - max_age] {
    return confirmation_time_.load() >= earliest_time;
  };
  if (is_confirmed()) return;
  const std::lock_guard lock(*mutex_);
  if (is_confirmed()) return;
  const engine::Duration now = runtime.get_monotonic_time();
  require_not_stale(job_);
  confirmation_time_ = now;
}

void StalenessCheck::watch_staleness(engine::Duration interval) {
  const engine::Duration now = job_.get_backend().runtime.get_monotonic_time();
  engine::Duration start_time = kNever;
  if (watch_start_time_.compare_exchange_strong(start_time, now) || now - start_time <= interval) {
    fetch_osd_map();
  } else {
    confirm_not_stale(interval);
  }
}

void StalenessCheck::fetch_osd_map(uint64_t min_epoch) {
  if (osd_map_epoch_end_ > min_epoch) return;
  const std::lock_guard lock(*mutex_);
  if (osd_map_epoch_end_ <= min_epoch)
    osd_map_epoch_end_ = job_.get_backend().cluster.wait_for_latest_osd_map() + 1;
}

}  // namespace nsrebuild::job
