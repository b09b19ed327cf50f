// A lab cluster on many hosts. Every host runs the same command with its own index.
//
// The first hosts run the monitors and managers, and share the MDS daemons. Each of the next hosts runs
// `osds_per_host` OSDs and one agent. Any further host only gets the configuration, as a client.
#pragma once

#include <filesystem>

#include "lab/cluster/host.h"

namespace nsrebuild::lab {

// Creates `directory` if it is absent, and starts this host's daemons that are not running. On its first run
// host 0 also creates the filesystem, and returns when that is active. Chooses spec.fsid.
Host start_cluster_host(const std::filesystem::path& directory, ClusterSpec spec, int host_index,
                        int osds_per_host, const CommandLine& agent_options);

}  // namespace nsrebuild::lab
