// Cluster-wide steps of starting a lab cluster. They do not depend on which hosts run the daemons.
#pragma once

#include <functional>
#include <string_view>

#include "lab/cluster/cluster_spec.h"
#include "lab/cluster/monitor_client.h"

namespace nsrebuild::lab {

// Polls `is_done`. After two minutes, throws an Error that includes `description`.
void wait_until(std::string_view description, const std::function<bool()>& is_done);

int count_up_osds(MonitorClient& monitor);

// Creates the pools <name>_metadata and <name>_data, and the filesystem on them.
void create_filesystem(const ClusterSpec& spec, MonitorClient& monitor);

// Returns whether every rank is active and every standby has registered.
bool is_filesystem_ready(const ClusterSpec& spec, MonitorClient& monitor);

}  // namespace nsrebuild::lab
