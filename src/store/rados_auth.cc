#include "store/rados_auth.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <rados/librados.h>

#include <boost/asio/ip/host_name.hpp>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "store/capabilities.h"
#include "store/ceph_json.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

constexpr char kOwnHostPrefix[] = "nsrebuild@";

struct KeyCapabilities {
  std::string mds;
  std::string osd;
};

// Returns std::nullopt if this client may not read them.
std::optional<KeyCapabilities> query_capabilities(RadosClient& client, const std::string& entity_name) {
  try {
    const Json keys = parse_ceph_json(
        client.run_monitor_command({{"prefix", "auth get"}, {"entity", entity_name}, {"format", "json"}}));
    const Json& capabilities = keys.at(0).at("caps");
    return KeyCapabilities{capabilities.value("mds", ""), capabilities.value("osd", "")};
  } catch (const StoreError& error) {
    // A client without a key: cephx is off.
    if (error.get_error_number() == ENOENT) return KeyCapabilities{"allow *", "allow *"};
    if (error.get_error_number() != EPERM) throw;
    return std::nullopt;
  }
}

// Returns the sessions of each monitor in the quorum. Only the C API can address one monitor, and it needs a
// connection of its own, which is omitted.
std::vector<Json> query_monitor_sessions(RadosClient& client) {
  const auto check_result = [](int result, std::string_view subject) {
    if (result >= 0) return;
    throw StoreError(
        fmt::format("cannot list the sessions of {}: {}", subject, std::generic_category().message(-result)),
        result == -EACCES ? EPERM : -result);
  };
  const Json quorum =
      parse_ceph_json(client.run_monitor_command({{"prefix", "quorum_status"}, {"format", "json"}}));
  rados_t connection = nullptr;
  check_result(rados_create_with_context(&connection, client.get_rados().cct()), "the monitors");
  const absl::Cleanup close_connection = [connection] { rados_shutdown(connection); };
  check_result(rados_connect(connection), "the monitors");
  std::vector<Json> session_lists;
  for (const std::string& name : quorum.at("quorum_names").get<std::vector<std::string>>()) {
    const char* command = R"({"prefix": "sessions", "format": "json"})";
    char* output = nullptr;
    size_t size = 0;
    const absl::Cleanup free_output = [&output] { rados_buffer_free(output); };
    check_result(rados_mon_command_target(connection, name.c_str(), &command, 1, "", 0, &output, &size,
                                          nullptr, nullptr),
                 "mon." + name);
    Json::array_t sessions = parse_ceph_json(std::string(output, size));
    std::erase_if(sessions, [&](const Json& session) {
      // The command has a session of its own, with another global id.
      const uint64_t own_id = rados_get_instance_id(connection);
      return session.at("global_id") == own_id || session.at("name") == fmt::format("client.{}", own_id);
    });
    session_lists.emplace_back(std::move(sessions));
  }
  return session_lists;
}

}  // namespace

void probe_monitor_commands(RadosClient& client, const std::string& filesystem_name) {
  // A monitor checks the capabilities before the arguments, and each command has an invalid argument.
  const std::string invalid = "capability_probe";
  const std::vector<Json> commands = {
      {{"prefix", "fs set"}, {"fs_name", filesystem_name}, {"var", "joinable"}, {"val", invalid}},
      {{"prefix", "mds repaired"}, {"role", filesystem_name + ":" + invalid}},
      {{"prefix", "osd blocklist"}, {"blocklistop", "add"}, {"addr", invalid}}};
  for (const Json& command : commands) {
    try {
      client.run_monitor_command(command);
    } catch (const StoreError& error) {
      if (error.get_error_number() != EINVAL) throw;
    }
  }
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
                                                  std::span<const PoolInfo> pools) {
  std::map<std::string, KeyScope> key_scopes{{"", KeyScope::kAmbiguous}};  // By entity name.
  std::vector<MonitorSession> possible_clients;
  for (const Json& sessions : query_monitor_sessions(client)) {
    for (const Json& session : sessions) {
      const std::string entity_name = session.at("entity_name");
      const std::string host = session.value("remote_host", "");
      if (session.at("con_type") != "client" || host.starts_with(kOwnHostPrefix)) continue;
      if (!entity_name.empty() && !entity_name.starts_with("client.")) continue;
      if (!key_scopes.contains(entity_name)) {
        const std::optional<KeyCapabilities> capabilities = query_capabilities(client, entity_name);
        key_scopes[entity_name] =
            capabilities
                ? classify_key(capabilities->mds, capabilities->osd, filesystem, pools)
                : classify_monitor_capabilities(session.at("caps").value("text", ""), filesystem.name);
      }
      if (key_scopes[entity_name] == KeyScope::kUnrelated) continue;
      for (const Json& address : session.at("addrs").at("addrvec")) {
        // With nonce 0, a blocklist entry would cover every client at that IP address.
        const auto nonce = address.at("nonce").get<uint32_t>();
        if (nonce == 0) continue;
        const std::string text = fmt::format("{}/{}", address.at("addr").get<std::string>(), nonce);
        possible_clients.push_back({{session.at("global_id"), text, entity_name, host},
                                    key_scopes[entity_name] == KeyScope::kConfined});
      }
    }
  }
  return possible_clients;
}

void label_own_sessions() {
  // Ceph's clients report this variable to the monitors as their host name, up to its first dot.
  constexpr char kHostVariable[] = "NODE_NAME";
  const char* const host = std::getenv(kHostVariable);
  const std::string label = kOwnHostPrefix + (host != nullptr ? host : boost::asio::ip::host_name());
  setenv(kHostVariable, label.c_str(), /*replace=*/1);
}

}  // namespace nsrebuild::store
