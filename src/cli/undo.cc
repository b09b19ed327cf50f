#include "recovery/undo.h"

#include <fmt/format.h>
#include <unistd.h>

#include "admin/preconditions.h"
#include "cli/client_list.h"
#include "cli/commands.h"
#include "cli/confirmation.h"
#include "cli/request.h"
#include "job/job_owner.h"
#include "recovery/lost_job_objects.h"

namespace nsrebuild::cli {
namespace {

// A stock rank 0 that resumes from `stopped` journals an empty subtree map.
std::string format_flush_advice(const job::RecoveryJob& job) {
  const std::string& name = job.get_parameters().filesystem_name;
  if (!job.get_backend().cluster.get_filesystem(name).in_ranks.empty()) return "";
  return fmt::format(
      "Once the stopped ranks are active, run `ceph tell mds.{}:RANK flush journal` for each, or their next "
      "failover can fail.\n",
      name);
}

}  // namespace

void register_undo_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command = add_command(
      app, options, "undo",
      "Abandon the latest job and restore what it overwrote, if no MDS or client has written since");
  const auto is_confirmed = std::make_shared<bool>(false);
  command.add_flag("-y,--yes", *is_confirmed, "Do not ask, even if stdin is a terminal");
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, is_confirmed] {
    const Connection connection(options);
    const job::RecoveryJob job = job::open_own_job(connection.get_backend(), options.selector);
    admin::require_writable_job(job);
    recovery::require_control_object(job);
    recovery::require_undoable_job(job);
    if (!*is_confirmed && isatty(STDIN_FILENO) == 1) {
      confirm_action(fmt::format("Return the filesystem to its state before job {}?", job.get_number()));
    }
    const std::string outcome = run_with_progress(job, {recovery::RequestKind::kUndo}, options);
    if (!options.is_json())
      fmt::print("{}{}{}", format_blocklisted_clients(job), format_manager_advice(job),
                 format_flush_advice(job));
    print_outcome(job, outcome, options, false);
  });
}

}  // namespace nsrebuild::cli
