#include "cli/client_list.h"
#include "cli/commands.h"
#include "cli/request.h"

namespace nsrebuild::cli {

void register_plan_command(CLI::App& app, CommonOptions& options) {
  const auto job_options = std::make_shared<recovery::JobOptions>();
  CLI::App& command =
      add_command(app, options, "plan",
                  "Blocklist a stopped filesystem's clients and plan its repair; no object changes");
  const auto is_confirmed = std::make_shared<bool>(false);
  command.add_flag("-y,--yes", *is_confirmed,
                   "Blocklist the former clients without asking; it asks only on a terminal");
  const auto client_answer = std::make_shared<ClientAnswerOption>();
  client_answer->add_to_command(command);
  add_plan_options(command, *job_options);
  add_details_option(command, options);
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, job_options, is_confirmed, client_answer] {
    const Connection connection(options);
    start_and_run_job(connection, options, *job_options, [&](const job::RecoveryJob& job) {
      if (!*is_confirmed) confirm_blocklisting(job, options, *client_answer);
      print_outcome(job, run_with_progress(job, {recovery::RequestKind::kPlan}, options, *client_answer),
                    options, true);
    });
  });
}

}  // namespace nsrebuild::cli
