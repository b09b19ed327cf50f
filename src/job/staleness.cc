#include "job/staleness.h"

#include <fmt/format.h>

namespace nsrebuild::job {

void throw_stale_job(const RecoveryJob& job, const std::string& reason) {
  throw Error(
      fmt::format("job {0} is stale: {1}. To start a new job, run `ceph fs fail {2}` and then "
                  "`nsrebuild recover --fs {2}{3}`",
                  job.get_number(), reason, job.get_parameters().filesystem_name, job.format_options()),
      ExitCode::kRefused);
}

store::FilesystemInfo require_not_stale(const RecoveryJob& job) {
  store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  if (const std::optional<std::string> reason = job.find_stale_reason(filesystem))
    throw_stale_job(job, *reason);
  return filesystem;
}

void require_current_format(const RecoveryJob& job) {
  if (job.get_parameters().has_current_planner()) return;
  throw Error(
      fmt::format("job {} was planned by another release, whose rules could give a wrong tree; replace "
                  "it with `nsrebuild recover --restart{}`",
                  job.get_number(), job.format_options()),
      ExitCode::kRefused);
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

FilesystemWriter make_driver_writer(engine::Coordinator& coordinator, const RecoveryJob& job, Phase phase) {
  return {job, [&coordinator, job, phase](const Control& control) {
            coordinator.confirm_lease();
            require_phase(control, phase, phase);
            require_not_stale(job);
          }};
}

void StalenessCheck::confirm_not_stale(engine::Duration max_age) {
  const engine::Duration now = job_.get_backend().runtime.get_monotonic_time();
  const engine::Duration previous = confirmation_time_;
  if (previous != kNever && now - previous <= max_age) return;
  if (previous == kNever) job_.get_backend().cluster.wait_for_latest_osd_map();
  require_not_stale(job_);
  confirmation_time_ = now;
}

}  // namespace nsrebuild::job
