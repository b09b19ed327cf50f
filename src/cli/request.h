// The steps that `recover`, `plan`, `publish` and `undo` share.
#pragma once

#include "cli/client_list.h"
#include "cli/command.h"
#include "recovery/recovery.h"

namespace nsrebuild::cli {

// Adds --scan-path.
void add_scan_options(CLI::App& command, scan::ScanOptions& scan_options);

// Adds the options that shape a new job.
void add_plan_options(CLI::App& command, recovery::JobOptions& job_options);

// Calls recovery::start_job, says on stderr which job runs, and passes it to `run_job`. If a resumed scan
// then proves to have missed an outside write, does the same once more, which replaces that job.
void start_and_run_job(const Connection& connection, const CommonOptions& options,
                       recovery::JobOptions job_options,
                       const std::function<void(const job::RecoveryJob&)>& run_job);

struct PublishOptions {
  bool is_confirmed = false;
  bool keeps_offline = false;

  recovery::Request make_request() const {
    return {keeps_offline ? recovery::RequestKind::kRepair : recovery::RequestKind::kRecover};
  }
};

void add_publish_options(CLI::App& command, PublishOptions& publish_options);

// Runs `request` with progress on stderr, and returns its outcome. It stores `client_answer`, unless the
// request is refused because another one runs.
std::string run_with_progress(const job::RecoveryJob& job, const recovery::Request& request,
                              const CommonOptions& options, const ClientAnswerOption& client_answer = {});

// If stdin is a terminal and the job has yet to blocklist clients, names them on stderr and asks whether to.
// Returns whether it has asked.
bool confirm_blocklisting(const job::RecoveryJob& job, const CommonOptions& options,
                          const ClientAnswerOption& client_answer);

// Shows the committed plan on stderr, and asks whether to run `request` and for a missing answer about former
// clients. The caller stores `client_answer` only after such a question.
void confirm_publication(const job::RecoveryJob& job, const recovery::Request& request,
                         const ClientAnswerOption& client_answer);

// For a command that stops with an error after its repair: prints the plan's summary, or the job's JSON
// document.
void print_summary(const job::RecoveryJob& job, const CommonOptions& options);

// A line for an operator whose job is not running and not stale.
std::string describe_next_step(const job::RecoveryJob& job);

// Prints the job's JSON document, or as text `outcome`, after the plan's summary if `includes_summary`.
void print_outcome(const job::RecoveryJob& job, const std::string& outcome, const CommonOptions& options,
                   bool includes_summary);

}  // namespace nsrebuild::cli
