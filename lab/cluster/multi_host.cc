#include "lab/cluster/multi_host.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/error.h"
#include "lab/cluster/bootstrap.h"

namespace nsrebuild::lab {
namespace {

// Every host must choose the same value.
std::string derive_fsid(const ClusterSpec& spec) {
  const std::string monitors = fmt::format("{}", fmt::join(spec.monitor_addresses, ","));
  return fmt::format("00000000-0000-4000-8000-{:012x}", XXH3_64bits(monitors.data(), monitors.size()) >> 16);
}

// The OSDs go to the storage hosts in turn, so an OSD's id modulo `storage_host_count` names its host.
std::vector<Daemon> list_host_daemons(const ClusterSpec& spec, int host_index, int storage_host_count) {
  const int monitor_count = static_cast<int>(spec.monitor_addresses.size());
  const int storage_index = host_index - monitor_count;
  std::vector<Daemon> daemons;
  if (storage_index >= storage_host_count) return daemons;
  if (storage_index >= 0) {
    for (int index = storage_index; index < spec.osd_count; index += storage_host_count) {
      daemons.push_back({"osd", index});
    }
    daemons.push_back({"agent", storage_index});
    return daemons;
  }
  daemons.push_back({"mon", host_index});
  if (spec.has_manager) daemons.push_back({"mgr", host_index});
  for (int index = host_index; index < spec.rank_count + spec.standby_count; index += monitor_count) {
    daemons.push_back({"mds", index});
  }
  return daemons;
}

// Polls `is_done` with a new connection after each error, since the monitors may not have a quorum yet.
void wait_for_monitors(const Host& host, std::string_view description,
                       const std::function<bool(MonitorClient&)>& is_done) {
  std::optional<MonitorClient> monitor;
  wait_until(description, [&] {
    try {
      if (!monitor) monitor.emplace(host.get_connection_options());
      return is_done(*monitor);
    } catch (const Error&) {
      monitor.reset();
      return false;
    }
  });
}

void bootstrap_filesystem(const Host& host, int osds_per_host) {
  const ClusterSpec& spec = host.get_spec();
  // Of many hosts a few may never come up. Those that come up later get their PGs then.
  const auto lenient_time = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  wait_for_monitors(host, "the OSDs are up", [&](MonitorClient& monitor) {
    const int tolerated_count =
        std::chrono::steady_clock::now() < lenient_time ? 0 : std::max(osds_per_host, spec.osd_count / 50);
    return count_up_osds(monitor) >= spec.osd_count - tolerated_count;
  });
  MonitorClient monitor(host.get_connection_options());
  mark_lab_cluster(monitor);
  create_filesystem(spec, monitor);
  wait_until("all MDS ranks are active", [&] { return is_filesystem_ready(spec, monitor); });
}

}  // namespace

Host start_cluster_host(const std::filesystem::path& directory, ClusterSpec spec, int host_index,
                        int osds_per_host, const CommandLine& agent_options) {
  const bool is_new = !Host::is_host_directory(directory);
  spec.fsid = derive_fsid(spec);
  spec.host_name = fmt::format("host{}", host_index);
  Host host = is_new ? Host::create_directory(directory, spec) : Host(directory);
  const std::vector<Daemon> daemons =
      list_host_daemons(host.get_spec(), host_index, host.get_spec().osd_count / osds_per_host);
  if (is_new) host.create_keyring(daemons);
  for (const Daemon& daemon : daemons) {
    if (is_new && daemon.type != "agent") host.format_daemon(daemon);
    if (is_new && daemon.type == "osd") {
      wait_for_monitors(host, "the OSD is registered", [&](MonitorClient& monitor) {
        host.register_osd(daemon, monitor);
        return true;
      });
    }
    if (daemon.type != "agent") host.start_daemon(daemon);
    // An agent needs the filesystem, so the command's second run starts it.
    if (daemon.type == "agent" && !is_new) host.start_daemon(daemon, agent_options);
  }
  if (is_new && host_index == 0) bootstrap_filesystem(host, osds_per_host);
  return host;
}

}  // namespace nsrebuild::lab
