#include "store/rados_auth.h"

#include <fmt/format.h>

#include <cerrno>
#include <cstdlib>

#include "store/capabilities.h"
#include "store/ceph_json.h"
#include "store/session_labels.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

// Returns std::nullopt if this client may not read them.
std::optional<KeyCapabilities> query_capabilities(RadosClient& client, const std::string& entity_name) {
  try {
    const Json keys = parse_ceph_json(
        client.run_monitor_command({{"prefix", "auth get"}, {"entity", entity_name}, {"format", "json"}}));
    const Json& capabilities = keys.at(0).at("caps");
    return KeyCapabilities{capabilities.value("mds", ""), capabilities.value("osd", ""),
                           capabilities.value("mon", ""), capabilities.value("mgr", "")};
  } catch (const StoreError& error) {
    // A client without a key: cephx is off.
    if (error.get_error_number() == ENOENT) return KeyCapabilities{"allow *", "allow *"};
    if (error.get_error_number() != EPERM) throw;
    return std::nullopt;
  }
}

// The remainder of an id names its monitor, also after the client has reconnected. The ids start again in a
// rebuilt monitor store.
std::string find_allocating_monitor(const FilesystemInfo& filesystem,
                                    std::span<const MonitorSessions> monitors,
                                    const MonitorSessions& connected_monitor, const Json& session) {
  if (connected_monitor.has_allocated_id(session)) return connected_monitor.name;
  if (filesystem.is_recreated || !connected_monitor.has_stable_rank) return "";
  const uint64_t rank = session.at("global_id").get<uint64_t>() % connected_monitor.monitor_count;
  const auto monitor = std::ranges::find(monitors, rank, &MonitorSessions::rank);
  return monitor == monitors.end() ? "" : monitor->name;
}

}  // namespace

void probe_monitor_command(RadosClient& client, const Json& command) {
  try {
    client.run_monitor_command(command);
  } catch (const StoreError& error) {
    if (error.get_error_number() != EINVAL) throw;
  }
}

void probe_monitor_commands(RadosClient& client, const std::string& filesystem_name) {
  const std::vector<Json> commands = {
      {{"prefix", "fs set"}, {"fs_name", filesystem_name}, {"var", "joinable"}, {"val", kInvalidArgument}},
      {{"prefix", "mds repaired"}, {"role", filesystem_name + ":" + kInvalidArgument}},
      {{"prefix", "osd blocklist"}, {"blocklistop", "add"}, {"addr", kInvalidArgument}}};
  for (const Json& command : commands) probe_monitor_command(client, command);
}

std::optional<bool> has_osd_capability(RadosClient& client) {
  const std::optional<KeyCapabilities> capabilities = query_capabilities(client, client.get_name());
  return capabilities ? std::optional(!capabilities->osd.empty()) : std::nullopt;
}

std::optional<bool> query_pool_access(RadosClient& client, const std::string& pool_name) {
  const std::optional<KeyCapabilities> capabilities = query_capabilities(client, client.get_name());
  if (!capabilities) return std::nullopt;
  return allows_pool_access(capabilities->osd, pool_name, kPoolApplication);
}

std::vector<MonitorSession> list_possible_clients(RadosClient& client, const FilesystemInfo& filesystem,
                                                  std::span<const PoolInfo> pools,
                                                  std::span<const MonitorSessions> monitors) {
  std::map<std::string, KeyScope> key_scopes{{"", KeyScope::kAmbiguous}};  // By entity name.
  std::vector<MonitorSession> possible_clients;
  for (const MonitorSessions& monitor : monitors) {
    for (const Json& session : monitor.sessions) {
      const std::string entity_name = session.at("entity_name");
      const std::string host = session.value("remote_host", "");
      if (session.at("con_type") != "client" || host.starts_with(kOwnHostPrefix)) continue;
      if (!entity_name.empty() && !entity_name.starts_with("client.")) continue;
      if (!key_scopes.contains(entity_name)) {
        const std::optional<KeyCapabilities> capabilities = query_capabilities(client, entity_name);
        key_scopes[entity_name] = capabilities ? classify_key(*capabilities, filesystem, pools)
                                               : classify_monitor_capabilities(
                                                     session.at("caps").value("text", ""), filesystem.name);
      }
      for (const Json& address : session.at("addrs").at("addrvec")) {
        // With nonce 0, a blocklist entry would cover every client at that IP address.
        const auto nonce = address.at("nonce").get<uint32_t>();
        if (nonce == 0) continue;
        const std::string text = fmt::format("{}/{}", address.at("addr").get<std::string>(), nonce);
        possible_clients.push_back({{session.at("global_id"), text, entity_name, host},
                                    key_scopes[entity_name] == KeyScope::kConfined,
                                    find_allocating_monitor(filesystem, monitors, monitor, session),
                                    key_scopes[entity_name] == KeyScope::kUnrelated});
      }
    }
  }
  return possible_clients;
}

}  // namespace nsrebuild::store
