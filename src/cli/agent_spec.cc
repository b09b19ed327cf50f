#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/agent_specification.h"
#include "admin/key_roles.h"
#include "cli/commands.h"

namespace nsrebuild::cli {
namespace {

std::vector<std::string> list_agent_options(const CLI::App& command) {
  std::vector<std::string> words;
  for (const char* name : {"--state-pool", "--threads", "--memory-limit", "--max-ops", "--target-latency"}) {
    const CLI::Option& option = *command.get_option(name);
    if (option.count() > 0) words.push_back(fmt::format("{}={}", name, option.as<std::string>()));
  }
  return words;
}

// Agents with another filesystem's key would fail on every host, where nobody sees their messages.
store::CephxKey require_agent_key(store::Cluster& cluster, store::KeyDatabase& database,
                                  const CommonOptions& options) {
  const std::vector<admin::KeyRole> roles =
      admin::list_key_roles({cluster.get_filesystem(options.selector.filesystem_name), cluster.list_pools(),
                             options.selector.get_state_pool_name()});
  const admin::KeyRole& role =
      *std::ranges::find(roles, admin::kAgentEntityName, &admin::KeyRole::entity_name);
  const std::optional<store::CephxKey> key = database.find_key(role.entity_name);
  if (key && admin::add_grants(key->capabilities, role) == key->capabilities) return *key;
  throw Error(fmt::format("the key {} {}; run `nsrebuild create-keys` first", role.entity_name,
                          key ? "lacks capabilities for this filesystem or state pool" : "does not exist"),
              ExitCode::kRefused);
}

void run_agent_spec(const CLI::App& command, const CommonOptions& options,
                    admin::AgentDeployment deployment) {
  const bool is_cephadm = options.format == "cephadm";
  if (is_cephadm && command.count("--namespace") > 0)
    throw Error("--namespace requires --format kubernetes", ExitCode::kUsage);
  const Connection connection(options);  // Refuses an unsupported librados, so it precedes KeyDatabase.
  store::KeyDatabase database(options.connection);
  deployment.filesystem_name = options.selector.filesystem_name;
  deployment.agent_options = list_agent_options(command);
  deployment.keyring_text =
      require_agent_key(connection.get_backend().cluster, database, options).format_keyring();
  deployment.conf_text = database.generate_minimal_conf();
  print_json(is_cephadm ? admin::make_cephadm_specification(deployment)
                        : admin::make_kubernetes_specification(deployment));
}

}  // namespace

void register_agent_spec_command(CLI::App& app, CommonOptions& options) {
  const auto deployment = std::make_shared<admin::AgentDeployment>();
  CLI::App& command = add_command(app, options, "agent-spec",
                                  "Print a specification that runs the agents. It contains their key");
  command.remove_option(command.get_option("--format"));
  command.add_option("--format", options.format, "Input for `ceph orch apply` or for `kubectl apply`")
      ->check(CLI::IsMember({"cephadm", "kubernetes"}))
      ->required();
  command.add_option("--image", deployment->image, "Container image that has this build of nsrebuild")
      ->required();
  command.add_option("--label", deployment->label,
                     "Use only the hosts with this label. For Kubernetes it is KEY=VALUE");
  command.add_option("--namespace", deployment->kubernetes_namespace,
                     "Kubernetes namespace of Rook's OSDs (default: rook-ceph)");
  command.add_flag(
      "--device-access", deployment->has_device_access,
      "Let the agents read the OSDs' devices, which bypasses cephx. The containers are privileged");
  add_worker_options(command, options);
  command.remove_option(command.get_option("--osd-directory"));
  command.remove_option(command.get_option("--host"));
  command.callback([&command, &options, deployment] { run_agent_spec(command, options, *deployment); });
}

}  // namespace nsrebuild::cli
