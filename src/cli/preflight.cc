#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/key_roles.h"
#include "admin/preconditions.h"
#include "admin/readiness.h"
#include "backup/selection.h"
#include "cli/advice.h"
#include "cli/commands.h"
#include "cli/own_process.h"
#include "cli/readiness_output.h"
#include "cli/request.h"
#include "store/session_labels.h"

namespace nsrebuild::cli {
namespace {

KeyStates query_key_states(store::Cluster& cluster, const store::FilesystemInfo& filesystem,
                           const CommonOptions& options) {
  store::KeyDatabase database(options.connection);
  KeyStates states;
  for (const admin::KeyRole& role :
       admin::list_key_roles({filesystem, cluster.list_pools(), options.selector.get_state_pool_name()})) {
    KeyState& state = states[role.entity_name] = KeyState::kUnreadable;
    try {
      const std::optional<store::CephxKey> key = database.find_key(role.entity_name);
      state = !key                                                              ? KeyState::kAbsent
              : admin::add_grants(key->capabilities, role) == key->capabilities ? KeyState::kComplete
                                                                                : KeyState::kIncomplete;
    } catch (const Error& error) {
      if (error.get_exit_code() != ExitCode::kRefused) throw;
    }
  }
  return states;
}

std::optional<backup::Manifest> find_newest_backup(const job::Backend& backend,
                                                   const std::string& filesystem_name) {
  std::optional<backup::Manifest> newest;
  try {
    const auto pool = backup::find_backup_pool(backend, filesystem_name);
    if (!pool) return std::nullopt;
    for (backup::BackupListing& listing : pool->list_backups()) {
      if (listing.state == backup::BackupListing::kComplete && !listing.manifest.is_partial())
        newest = std::move(listing.manifest);
    }
  } catch (const Error& error) {
    spdlog::warn("the backups are not listed: {}", error.what());  // A recovery does not need them.
  }
  return newest;
}

void run_preflight(const CommonOptions& options, const recovery::JobOptions& job_options) {
  const Connection connection(options);
  const job::Backend backend = connection.get_backend();
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(options.selector.filesystem_name);
  admin::Preflight preflight =
      recovery::inspect_job_start(backend, options.selector, filesystem, job_options);
  const std::vector<admin::AgentAdvertisement> agents = admin::parse_agent_labels(admin::require_capability(
      admin::kMonitorCapability, [&] { return store::list_session_labels(options.connection); }));
  const admin::AgentAdvertisement own = describe_own_process(connection, options);
  admin::measure_read_speeds(backend, preflight);
  admin::measure_journals(backend, filesystem, preflight);
  const double cpu_speed =
      admin::measure_cpu_speed(backend.runtime, std::min(own.thread_count, own.core_count));
  ReadinessReport report{admin::assess_deployment(std::move(preflight), own, agents, cpu_speed),
                         query_key_states(backend.cluster, filesystem, options),
                         find_newest_backup(backend, filesystem.name)};
  report.readiness.slow_hosts = admin::find_slow_hosts(
      report.readiness.preflight, admin::make_sample_timer(backend, [] { return false; }), backend.runtime);
  if (options.is_json()) return print_json(make_readiness_json(report));
  fmt::print("{}", complete_advised_commands(format_readiness(report)));
}

}  // namespace

void register_preflight_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command =
      add_command(app, options, "preflight",
                  "Check that a recovery could start, and estimate its time. It changes nothing");
  const auto job_options = std::make_shared<recovery::JobOptions>();
  add_plan_options(command, *job_options);
  add_worker_options(command, options);
  command.callback([&options, job_options] { run_preflight(options, *job_options); });
}

}  // namespace nsrebuild::cli
