// Finds a cluster's OSDs by the labels of their devices, for a process that may not read their data
// directories, which also hold keys and a monitor's store.
#pragma once

#include "device/osd_discovery.h"

namespace nsrebuild::device {

// By OSD id. It opens only those of `paths` that root does not own, because ceph-volume gives each device to
// the OSD's user, and any other may be a stale network device. It omits an OSD that has a role twice.
std::map<int32_t, OsdDevices> find_labeled_osds(const std::vector<std::filesystem::path>& paths,
                                                const std::string& cluster_id);

}  // namespace nsrebuild::device
