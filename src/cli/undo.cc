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
    if (!*is_confirmed && isatty(STDIN_FILENO) == 1) {
      confirm_action(fmt::format("Return the filesystem to its state before job {}?", job.get_number()));
    }
    const std::string outcome = run_with_progress(job, {recovery::RequestKind::kUndo}, options);
    if (!options.is_json()) fmt::print("{}{}", format_blocklisted_clients(job), format_manager_advice(job));
    print_outcome(job, outcome, options, false);
  });
}

}  // namespace nsrebuild::cli
