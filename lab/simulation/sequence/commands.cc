#include "lab/simulation/sequence/commands.h"

#include <fmt/format.h>

#include <regex>

#include "admin/ambiguous_clients.h"
#include "lab/simulation/sequence/site.h"
#include "lab/simulation/sequence/violation.h"
#include "recovery/cleanup.h"
#include "recovery/outside_writes.h"
#include "recovery/publishable_job.h"

namespace nsrebuild::lab {
namespace {

using recovery::RequestKind;

recovery::Request make_request(const Command& command) {
  if (command.name == "plan") return {RequestKind::kPlan};
  if (command.name == "undo") return {RequestKind::kUndo};
  if (!command.subtree_path.empty()) return {RequestKind::kPublishSubtree, command.subtree_path};
  return {command.keeps_offline ? RequestKind::kRepair : RequestKind::kRecover};
}

}  // namespace

std::string Command::format_usage() const {
  return fmt::format("{}{}{}{}{}{}{}", name, restarts ? " --restart" : "",
                     keeps_offline ? " --keep-offline" : "", subtree_path.empty() ? "" : " --subtree",
                     infers_owners ? " --infer-owners" : "", state_pool_name.empty() ? "" : " --state-pool",
                     job_number == 0 ? "" : " --job");
}

void run_command(const job::Backend& backend, const engine::WorkerOptions& options, const Command& command) {
  const job::JobSelector selector{kFilesystemName, command.state_pool_name, command.job_number};
  const recovery::Request request = make_request(command);
  const auto run_job = [&](const job::RecoveryJob& job) {
    if (command.infers_owners && !job.get_parameters().settings.infer_owners)
      throw Violation("job {} ignores --infer-owners", job.get_number());
    // Every simulated journal starts with a reset, which may have destroyed a session's only record.
    if (request.kind == RequestKind::kRecover) admin::store_client_answer(job, admin::ClientAnswer::kIgnore);
    recovery::run_request(job, request, options);
  };
  if (command.name == "cleanup") {
    recovery::clean_up_job(job::RecoveryJob::open(backend, selector), true, options);
  } else if (command.name == "publish") {
    run_job(recovery::open_job_for_publication(backend, selector, request));
  } else if (command.name == "undo") {
    run_job(job::RecoveryJob::open(backend, selector));
  } else {
    recovery::JobOptions job_options{
        .infer_owners = command.infers_owners, .restart = command.restarts, .worker = options};
    bool is_new_job = false;
    job_options.on_preflight = [&](const admin::Preflight& /*preflight*/) { is_new_job = true; };
    const job::RecoveryJob job = recovery::start_job(backend, selector, job_options);
    try {
      run_job(job);
    } catch (const Error& error) {
      if (is_new_job || !recovery::is_outside_write_refusal(job, error)) throw;
      run_job(recovery::start_job(backend, selector, job_options));
    }
  }
}

std::optional<Command> parse_next_step(const std::string& message) {
  static const std::regex pattern("`nsrebuild (recover|plan|publish|undo|cleanup)([^`]*)`");
  std::smatch match;
  if (!std::regex_search(message, match, pattern)) return std::nullopt;
  Command command{.name = match[1], .restarts = match[2].str().find("--restart") != std::string::npos};
  static const std::regex pool_pattern("--state-pool (\\S+)");
  const std::string arguments = match[2];
  if (std::regex_search(arguments, match, pool_pattern)) command.state_pool_name = match[1];
  return command;
}

}  // namespace nsrebuild::lab
