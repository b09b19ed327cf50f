// The methods of Cluster that concern cephx keys and their holders. See store/cluster.h for each.
#pragma once

#include "store/monitor_sessions.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

constexpr char kInvalidArgument[] = "capability_probe";

// A monitor checks the capabilities before the arguments. One argument of `command` is kInvalidArgument.
void probe_monitor_command(RadosClient& client, const nlohmann::json& command);
void probe_monitor_commands(RadosClient& client, const std::string& filesystem_name);
std::optional<bool> query_pool_access(RadosClient& client, const std::string& pool_name);
std::vector<MonitorSession> list_possible_clients(RadosClient& client, const FilesystemInfo& filesystem,
                                                  std::span<const PoolInfo> pools,
                                                  std::span<const MonitorSessions> monitors);

// Whether the client's key has any. nullopt if it may not read its own capabilities.
std::optional<bool> has_osd_capability(RadosClient& client);

}  // namespace nsrebuild::store
