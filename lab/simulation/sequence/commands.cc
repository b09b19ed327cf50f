#include "lab/simulation/sequence/commands.h"

#include <fmt/format.h>

#include <regex>

#include "lab/simulation/sequence/site.h"
#include "recovery/cleanup.h"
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

job::RecoveryJob open_job(const job::Backend& backend, const engine::WorkerOptions& options,
                          const Command& command) {
  const job::JobSelector selector{.filesystem_name = kFilesystemName, .job_number = command.job_number};
  if (command.name == "recover" || command.name == "plan")
    return recovery::start_job(backend, selector, {.restart = command.restarts, .worker = options});
  if (command.name == "publish")
    return recovery::open_job_for_publication(backend, selector, make_request(command));
  return job::RecoveryJob::open(backend, selector);
}

}  // namespace

std::string Command::format_usage() const {
  return fmt::format("{}{}{}{}{}", name, restarts ? " --restart" : "", keeps_offline ? " --keep-offline" : "",
                     subtree_path.empty() ? "" : " --subtree", job_number == 0 ? "" : " --job");
}

void run_command(const job::Backend& backend, const engine::WorkerOptions& options, const Command& command) {
  const job::RecoveryJob job = open_job(backend, options, command);
  if (command.name == "cleanup") return recovery::clean_up_job(job, true);
  recovery::run_request(job, make_request(command), options);
}

std::optional<Command> parse_next_step(const std::string& message) {
  static const std::regex pattern("`nsrebuild (recover|plan|publish|undo|cleanup)([^`]*)`");
  std::smatch match;
  if (!std::regex_search(message, match, pattern)) return std::nullopt;
  return Command{.name = match[1], .restarts = match[2].str().find("--restart") != std::string::npos};
}

}  // namespace nsrebuild::lab
