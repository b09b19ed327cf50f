#include "store/key_database.h"

#include <cerrno>

#include "store/ceph_json.h"
#include "store/rados_client.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

Json make_auth_command(const char* prefix, const std::string& entity_name,
                       const CapabilityMap& capabilities) {
  Json command = {{"prefix", prefix}, {"entity", entity_name}, {"format", "json"}};
  for (const auto& [service, text] : capabilities) {
    command["caps"].push_back(service);
    command["caps"].push_back(text);
  }
  return command;
}

std::string run_command(RadosClient& client, const Json& command) {
  try {
    return client.run_monitor_command(command);
  } catch (const StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    throw Error(std::string(error.what()) + "; use the admin key", ExitCode::kRefused);
  }
}

std::string get_secret(const Json& keys) { return keys.at(0).at("key"); }

}  // namespace

KeyDatabase::KeyDatabase(const ConnectionOptions& options)
    : client_(std::make_unique<RadosClient>(options)) {}

KeyDatabase::~KeyDatabase() = default;

std::optional<CephxKey> KeyDatabase::find_key(const std::string& entity_name) {
  try {
    const Json keys = parse_ceph_json(run_command(*client_, make_auth_command("auth get", entity_name, {})));
    return CephxKey{entity_name, get_secret(keys), keys.at(0).at("caps")};
  } catch (const StoreError& error) {
    if (error.get_error_number() != ENOENT) throw;
    return std::nullopt;
  }
}

CephxKey KeyDatabase::create_key(const std::string& entity_name, const CapabilityMap& capabilities) {
  const Json command = make_auth_command("auth get-or-create", entity_name, capabilities);
  return {entity_name, get_secret(parse_ceph_json(run_command(*client_, command))), capabilities};
}

void KeyDatabase::set_capabilities(const std::string& entity_name, const CapabilityMap& capabilities) {
  run_command(*client_, make_auth_command("auth caps", entity_name, capabilities));
}

std::string KeyDatabase::generate_minimal_conf() {
  return run_command(*client_, {{"prefix", "config generate-minimal-conf"}});
}

}  // namespace nsrebuild::store
