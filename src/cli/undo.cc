#include "cli/commands.h"
#include "cli/request.h"

namespace nsrebuild::cli {

void register_undo_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command = add_command(
      app, options, "undo", "Restore what the latest job overwrote, if no MDS or client has written since");
  command.add_flag("-y,--yes")->description("Has no effect: undo asks for no confirmation");
  add_worker_options(command, options);
  command.callback([&options] {
    const Connection connection(options);
    const job::RecoveryJob job = job::RecoveryJob::open(connection.get_backend(), options.selector);
    print_outcome(job, run_with_progress(job, {recovery::RequestKind::kUndo}, options), options, false);
  });
}

}  // namespace nsrebuild::cli
