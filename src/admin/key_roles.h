// The least cephx capabilities of each role in a recovery. docs/keys.md gives the reason for each grant.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/cluster.h"
#include "store/key_database.h"

namespace nsrebuild::admin {

constexpr char kAgentEntityName[] = "client.nsrebuild-agent";

struct KeyRole {
  std::string entity_name;
  std::map<std::string, std::vector<std::string>> grants;  // By service.
};

struct RoleScope {
  store::FilesystemInfo filesystem;
  std::vector<store::PoolInfo> pools;  // All pools of the cluster.
  std::string state_pool_name;
  std::vector<std::string> readable_pool_names;  // Further pools that every role may read.
};

// The roles of the operator, the agents, a writing mount, a reader and the backup timer. Throws
// Error(kRefused) if a name in `scope` cannot be written in a capability.
std::vector<KeyRole> list_key_roles(const RoleScope& scope);

// Returns `capabilities` with each grant of `role` that they lack appended.
store::CapabilityMap add_grants(store::CapabilityMap capabilities, const KeyRole& role);

}  // namespace nsrebuild::admin
