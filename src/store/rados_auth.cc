#include "store/rados_auth.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <rados/librados.h>

#include <cerrno>
#include <system_error>

#include "store/capabilities.h"
#include "store/ceph_json.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

// Returns std::nullopt if this client may not read them.
std::optional<std::string> query_osd_capabilities(RadosClient& client, const std::string& entity_name) {
  try {
    const Json keys = parse_ceph_json(
        client.run_monitor_command({{"prefix", "auth get"}, {"entity", entity_name}, {"format", "json"}}));
    return keys.at(0).at("caps").value("osd", "");
  } catch (const StoreError& error) {
    if (error.get_error_number() == ENOENT) return "allow *";  // A client without a key: cephx is off.
    if (error.get_error_number() != EPERM) throw;
    return std::nullopt;
  }
}

// Returns the sessions of each monitor in the quorum. Only the C API can address one monitor, and it needs a
// connection of its own.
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
    session_lists.push_back(parse_ceph_json(std::string(output, size)));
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

std::optional<bool> query_pool_access(RadosClient& client, const std::string& pool_name) {
  const std::optional<std::string> capabilities = query_osd_capabilities(client, client.get_name());
  if (!capabilities) return std::nullopt;
  return allows_pool_access(*capabilities, pool_name, kPoolApplication);
}

std::vector<std::string> list_filesystem_clients(RadosClient& client, const std::string& filesystem_name,
                                                 const std::set<std::string>& pool_names) {
  std::map<std::string, bool> is_confined{{client.get_name(), false}};  // By entity name.
  std::vector<std::string> addresses;
  for (const Json& sessions : query_monitor_sessions(client)) {
    for (const Json& session : sessions) {
      const std::string entity_name = session.at("entity_name");
      if (!entity_name.starts_with("client.")) continue;
      if (!is_confined.contains(entity_name)) {
        const std::optional<std::string> capabilities = query_osd_capabilities(client, entity_name);
        is_confined[entity_name] =
            capabilities ? is_confined_to_pools(*capabilities, filesystem_name, pool_names)
                         : is_confined_to_filesystem(session.at("caps").value("text", ""), filesystem_name);
      }
      if (!is_confined[entity_name]) continue;
      for (const Json& address : session.at("addrs").at("addrvec")) {
        // With nonce 0, a blocklist entry would cover every client at that IP address.
        const auto nonce = address.at("nonce").get<uint32_t>();
        if (nonce != 0)
          addresses.push_back(fmt::format("{}/{}", address.at("addr").get<std::string>(), nonce));
      }
    }
  }
  return addresses;
}

}  // namespace nsrebuild::store
