#include "recovery/agent.h"

#include "cli/commands.h"

namespace nsrebuild::cli {

void register_agent_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command =
      add_command(app, options, "agent", "Run the tasks of the filesystem's jobs until SIGINT or SIGTERM");
  add_worker_options(command, options);
  command.callback([&options] {
    const Connection connection(options);
    recovery::serve_jobs(connection.get_backend(), options.selector, make_interruptible_worker(options));
  });
}

}  // namespace nsrebuild::cli
