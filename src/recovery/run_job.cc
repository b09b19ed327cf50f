#include "recovery/run_job.h"

#include "recovery/outside_writes.h"

namespace nsrebuild::recovery {

void start_and_run_job(JobOptions options,
                       const std::function<job::RecoveryJob(const JobOptions&)>& start_job,
                       const std::function<void(const job::RecoveryJob&)>& run_job) {
  bool is_new_job = false;
  options.on_preflight = [&, on_preflight = options.on_preflight](const admin::Preflight& preflight) {
    is_new_job = true;
    if (on_preflight) on_preflight(preflight);
  };
  const job::RecoveryJob job = start_job(options);
  try {
    run_job(job);
  } catch (const Error& error) {
    if (is_new_job || error.get_exit_code() != ExitCode::kRefused || !read_outside_write(job)) throw;
    run_job(start_job(options));
  }
}

}  // namespace nsrebuild::recovery
