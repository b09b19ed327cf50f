// Finds the devices of a cluster's OSDs on this host.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace nsrebuild::device {

struct DiscoveryOptions {
  std::string cluster_id;
  // Each is an OSD's data directory, or the parent of such directories. They precede the standard locations.
  std::vector<std::string> directories;
  std::filesystem::path root = "/";  // Of the standard locations, /proc and /dev.
};

// The files or block devices of one OSD. `db` and `wal` are empty if it has none.
struct OsdDevices {
  std::string block;
  std::string db;
  std::string wal;
};

// By OSD id, the OSDs of options.cluster_id whose devices this process may read. Searches the layouts of
// Ceph's packages, cephadm and Rook. If they have no such OSD, searches the running ceph-osd processes, and
// then the labels in /dev.
std::map<int32_t, OsdDevices> discover_osds(const DiscoveryOptions& options);

}  // namespace nsrebuild::device
