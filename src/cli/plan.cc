#include "cli/commands.h"
#include "cli/request.h"

namespace nsrebuild::cli {

void register_plan_command(CLI::App& app, CommonOptions& options) {
  const auto job_options = std::make_shared<recovery::JobOptions>();
  CLI::App& command =
      add_command(app, options, "plan", "Scan a stopped filesystem and plan its repair, without changing it");
  add_plan_options(command, *job_options);
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, job_options] {
    const Connection connection(options);
    start_and_run_job(connection, options, *job_options, [&](const job::RecoveryJob& job) {
      print_outcome(job, run_with_progress(job, {recovery::RequestKind::kPlan}, options), options, true);
    });
  });
}

}  // namespace nsrebuild::cli
