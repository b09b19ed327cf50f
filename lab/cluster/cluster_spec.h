// The parameters of a lab cluster, and the ceph.conf that follows from them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nsrebuild::lab {

struct ClusterSpec {
  std::string fsid;
  std::vector<std::string> monitor_addresses;  // host:port of mon.0, mon.1, ...
  std::string bind_address = "127.0.0.1";      // The address on which this host's daemons listen.
  std::string host_name;                       // In the CRUSH map. Empty for the short host name.
  std::string filesystem_name = "cephfs";
  int osd_count = 3;
  int replica_count = 1;
  int pg_count = 16;  // Per pool.
  int rank_count = 1;
  int standby_count = 0;
  uint64_t osd_size_bytes = uint64_t{20} << 30;  // Of a sparse file.
  bool has_manager = false;
  bool has_cephx = false;
  std::vector<std::string> conf_overrides;  // "option = value" lines for [global].
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterSpec, fsid, monitor_addresses, bind_address, host_name,
                                   filesystem_name, osd_count, replica_count, pg_count, rank_count,
                                   standby_count, osd_size_bytes, has_manager, has_cephx, conf_overrides)

// Returns the ceph.conf of a host that keeps its daemons' files in `directory`.
std::string format_ceph_conf(const ClusterSpec& spec, const std::filesystem::path& directory);

}  // namespace nsrebuild::lab
