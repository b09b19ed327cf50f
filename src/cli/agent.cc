#include "recovery/agent.h"

#include <thread>

#include "cli/commands.h"
#include "recovery/verification.h"

namespace nsrebuild::cli {

void register_agent_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command =
      add_command(app, options, "agent", "Run the tasks of the filesystem's jobs until SIGINT or SIGTERM");
  add_worker_options(command, options);
  command.callback([&options] {
    const Connection connection(options);
    const engine::WorkerOptions worker = make_interruptible_worker(options);
    const std::jthread verifier([&](const std::stop_token& stop) {
      engine::WorkerOptions verifier_options = worker;
      verifier_options.should_stop = [&] { return stop.stop_requested() || worker.should_stop(); };
      recovery::serve_verifications(connection.get_backend(), options.selector, verifier_options);
    });
    recovery::serve_jobs(connection.get_backend(), options.selector, worker);
  });
}

}  // namespace nsrebuild::cli
