// A lab cluster whose daemons all run on this host, on loopback.
#pragma once

#include <filesystem>

#include "lab/cluster/cluster_spec.h"
#include "lab/cluster/host.h"

namespace nsrebuild::lab {

// Creates a cluster in `directory` and returns when its filesystem is active. Chooses spec.fsid and
// spec.monitor_addresses. A failure leaves the logs and no running daemon.
Host create_local_cluster(const std::filesystem::path& directory, ClusterSpec spec);

// Starts the selected Ceph daemons that are not running, and waits for the OSDs among them. It does not wait
// for MDS ranks: the filesystem may be damaged or not joinable. The monitor gets a new port if another
// process listens on its port, or if ceph.conf is absent, as in a copy that must not share the original's.
void restart_local_daemons(Host& host, const DaemonSelection& selection);

}  // namespace nsrebuild::lab
