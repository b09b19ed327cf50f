#include <fmt/format.h>

#include "cli/client_list.h"
#include "cli/commands.h"
#include "cli/request.h"

namespace nsrebuild::cli {
namespace {

struct RecoverOptions {
  recovery::JobOptions job;
  PublishOptions publish;
  ClientAnswerOption client_answer;
};

void recover_job(const job::RecoveryJob& job, const CommonOptions& options, const RecoverOptions& recover) {
  const bool reopens = !recover.publish.keeps_offline;
  if (reopens) recover.client_answer.announce_missing_answer(job, recover.publish.is_confirmed);
  // With --yes, one request covers all phases, so the agents finish the job if this process dies.
  if (!recover.publish.is_confirmed) {
    if (!job.read_plan_summary()) {
      if (confirm_blocklisting(job, options, recover.client_answer) && reopens &&
          recover.client_answer.should_ask(job)) {
        fmt::print(stderr, "{}", format_ambiguous_clients(job));
        ask_client_answer(job, "answer after the scan");
      }
      run_with_progress(job, {recovery::RequestKind::kPlan}, options, recover.client_answer);
    }
    confirm_publication(job, recover.publish.make_request(), recover.client_answer);
  }
  std::string outcome;
  try {
    outcome = run_with_progress(job, recover.publish.make_request(), options, recover.client_answer);
  } catch (const Error& error) {
    // No later command shows the losses of a repair that has stopped for the client check.
    if (recover.publish.is_confirmed && error.get_exit_code() == ExitCode::kPaused &&
        job.get_control_object().read_control().phase == job::Phase::kRepaired)
      print_summary(job, options);
    throw;
  }
  print_outcome(job, outcome, options, recover.publish.is_confirmed);
}

}  // namespace

void register_recover_command(CLI::App& app, CommonOptions& options) {
  const auto recover = std::make_shared<RecoverOptions>();
  CLI::App& command = add_command(app, options, "recover",
                                  "Plan, publish and reopen a stopped filesystem, or resume its job");
  add_publish_options(command, recover->publish);
  recover->client_answer.add_to_command(command);
  add_plan_options(command, recover->job);
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, recover] {
    const Connection connection(options);
    start_and_run_job(connection, options, recover->job,
                      [&](const job::RecoveryJob& job) { recover_job(job, options, *recover); });
  });
}

}  // namespace nsrebuild::cli
