#include "lab/cluster/local_cluster.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <random>

#include "base/error.h"
#include "lab/cluster/bootstrap.h"

namespace nsrebuild::lab {
namespace {

// Monitor ports lie above the ports of other Ceph daemons and below Linux's ephemeral ports.
constexpr uint16_t kFirstMonitorPort = 10000;
constexpr uint16_t kLastMonitorPort = 32767;

bool is_port_free(uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  // As for the monitor, a connection in TIME_WAIT does not occupy the port.
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

uint16_t get_monitor_port(const ClusterSpec& spec) {
  const std::string& address = spec.monitor_addresses.front();
  return static_cast<uint16_t>(std::stoi(address.substr(address.rfind(':') + 1)));
}

std::string find_free_address(const ClusterSpec& spec) {
  std::random_device random;
  uint16_t port = 0;
  wait_until("a loopback port is free", [&] {
    port = std::uniform_int_distribution(kFirstMonitorPort, kLastMonitorPort)(random);
    return is_port_free(port);
  });
  return fmt::format("{}:{}", spec.bind_address, port);
}

std::vector<Daemon> list_daemons(const ClusterSpec& spec, const DaemonSelection& selection) {
  std::vector<Daemon> daemons;
  for (const auto& [type, count] : {std::pair{"mon", 1},
                                    {"mgr", spec.has_manager},
                                    {"osd", spec.osd_count},
                                    {"mds", spec.rank_count + spec.standby_count}}) {
    for (int index = 0; index < count; ++index) {
      if (const Daemon daemon{type, index}; selection.includes_daemon(daemon.get_name()))
        daemons.push_back(daemon);
    }
  }
  return daemons;
}

void require_running(const Host& host, const std::vector<Daemon>& daemons) {
  for (const Daemon& daemon : daemons) {
    if (!host.is_daemon_running(daemon)) {
      throw Error(fmt::format("{} exited; see {}/log", daemon.get_name(), host.get_directory().string()));
    }
  }
}

// A client that finds no monitor listening backs off for seconds, so the first connection waits for this.
void start_monitor(const Host& host) {
  const Daemon monitor{"mon", 0};
  host.start_daemon(monitor);
  wait_until("the monitor listens", [&] {
    require_running(host, {monitor});
    return !is_port_free(get_monitor_port(host.get_spec()));
  });
}

void restart_monitor(Host& host) {
  const ClusterSpec& spec = host.get_spec();
  if (!std::filesystem::exists(host.get_connection_options().conf_path) ||
      !is_port_free(get_monitor_port(spec))) {
    for (const Daemon& daemon : list_daemons(spec, {})) {
      if (host.is_daemon_running(daemon)) {
        throw Error(fmt::format("the monitor needs a new port, but {} is running; stop the cluster first",
                                daemon.get_name()),
                    ExitCode::kRefused);
      }
    }
    host.set_monitor_address(find_free_address(spec));
  }
  host.update_monitor_map();
  start_monitor(host);
}

void bootstrap_cluster(const Host& host) {
  const ClusterSpec& spec = host.get_spec();
  const std::vector<Daemon> daemons = list_daemons(spec, {});
  const std::vector<Daemon> osds = list_daemons(spec, {{"osd"}});
  host.create_keyring(daemons);

  std::vector<std::future<void>> formatted_osds;
  formatted_osds.reserve(osds.size());
  for (const Daemon& osd : osds) {
    formatted_osds.push_back(std::async(std::launch::async, &Host::format_daemon, &host, osd));
  }
  host.format_daemon({"mon", 0});
  start_monitor(host);
  MonitorClient monitor(host.get_connection_options());
  mark_lab_cluster(monitor);
  for (const Daemon& daemon : list_daemons(spec, {{"mgr", "mds"}})) {
    host.format_daemon(daemon);
    host.start_daemon(daemon);
  }
  for (const Daemon& osd : osds) {
    formatted_osds[osd.index].get();
    host.register_osd(osd, monitor);
    host.start_daemon(osd);
  }
  wait_until("all OSDs are up", [&] {
    require_running(host, daemons);
    return count_up_osds(monitor) == spec.osd_count;
  });
  create_filesystem(spec, monitor);
  wait_until("all MDS ranks are active", [&] {
    require_running(host, daemons);
    return is_filesystem_ready(spec, monitor);
  });
}

}  // namespace

Host create_local_cluster(const std::filesystem::path& directory, ClusterSpec spec) {
  if (spec.replica_count > spec.osd_count) {
    throw Error(fmt::format("{} replicas need more than {} OSDs", spec.replica_count, spec.osd_count),
                ExitCode::kUsage);
  }
  spec.fsid = generate_uuid();
  spec.monitor_addresses = {find_free_address(spec)};
  Host host = Host::create_directory(directory, spec);
  try {
    bootstrap_cluster(host);
  } catch (...) {
    host.kill_daemons({});
    throw;
  }
  return host;
}

void restart_local_daemons(Host& host, const DaemonSelection& selection) {
  std::vector<Daemon> daemons = list_daemons(host.get_spec(), selection);
  std::erase_if(daemons, [&](const Daemon& daemon) { return host.is_daemon_running(daemon); });
  if (daemons.empty()) return;
  if (daemons.front().type == "mon") restart_monitor(host);
  MonitorClient monitor(host.get_connection_options());
  const auto get_osd_map = [&] { return monitor.run_command({{"prefix", "osd dump"}}); };
  const int previous_epoch = get_osd_map().at("epoch");
  for (const Daemon& daemon : daemons) host.start_daemon(daemon);
  wait_until("the restarted OSDs are up", [&] {
    const nlohmann::json osds = get_osd_map().at("osds");
    return std::all_of(daemons.begin(), daemons.end(), [&](const Daemon& daemon) {
      return daemon.type != "osd" || osds.at(daemon.index).at("up_from") > previous_epoch;
    });
  });
}

}  // namespace nsrebuild::lab
