// The operator's commands, as src/cli runs them with --yes.
#pragma once

#include <optional>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::lab {

struct Command {
  std::string name;  // "recover", "plan", "publish", "undo" or "cleanup".
  bool restarts = false;
  bool keeps_offline = false;
  std::string subtree_path;
  bool infers_owners = false;
  std::string state_pool_name;
  uint64_t job_number = 0;  // For "cleanup", which always discards the audit log.

  // Returns the name and the options, without their values.
  std::string format_usage() const;
};

// Throws Violation if the command goes on with a job that lacks one of its options.
void run_command(const job::Backend& backend, const engine::WorkerOptions& options, const Command& command);

// Returns the first command that the error `message` tells the operator to run.
std::optional<Command> parse_next_step(const std::string& message);

}  // namespace nsrebuild::lab
