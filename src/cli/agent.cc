#include "recovery/agent.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "cli/commands.h"
#include "cli/own_process.h"
#include "store/session_labels.h"

namespace nsrebuild::cli {
namespace {

constexpr std::chrono::seconds kReconnectInterval{1};

// A label applies only to later connections, and the survey of the OSDs needs the cluster's id.
void advertise_agent(CommonOptions options) {
  options.connection.client_count = 1;
  const admin::AgentAdvertisement advertisement = describe_own_process(Connection(options), options);
  store::set_session_label(admin::format_agent_label(advertisement));
}

// A later job and `cleanup` blocklist each client instance that has an unconfirmed write. After an OSD outage
// that can be every agent. A new connection is a new instance, with no write in flight.
void run_agent(const CommonOptions& options) {
  advertise_agent(options);
  while (true) {
    const Connection connection(options);
    const engine::WorkerOptions worker = make_interruptible_worker(options);
    try {
      return recovery::serve_jobs(connection.get_backend(), options.selector, worker);
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ESHUTDOWN || worker.should_stop()) throw;
      spdlog::warn("{}; reconnecting", error.what());
    }
    engine::get_system_runtime().sleep_for(kReconnectInterval);
  }
}

}  // namespace

void register_agent_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command =
      add_command(app, options, "agent", "Run the tasks of the filesystem's jobs until SIGINT or SIGTERM");
  add_worker_options(command, options);
  command.callback([&options] { run_agent(options); });
}

}  // namespace nsrebuild::cli
