// One host's share of a lab cluster: a directory with its configuration, and the daemons that run from it.
//
//   cluster.json, ceph.conf, keyring    configuration
//   <type>.<index>/                     a daemon's data
//   run/<type>.<index>.{pid,asok}       a daemon's process id and admin socket
//   log/                                each daemon's log, and cluster.log
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/cluster/cluster_spec.h"
#include "lab/cluster/monitor_client.h"
#include "lab/cluster/process.h"

namespace nsrebuild::lab {

struct Daemon {
  std::string type;  // mon, mgr, osd, mds or agent.
  int index = 0;

  // An MDS id may not start with a digit, so MDS daemons are mds.m0, mds.m1, ...
  std::string get_id() const { return (type == "mds" ? "m" : "") + std::to_string(index); }
  std::string get_name() const { return type + "." + get_id(); }
};

// Daemon types or names, such as "mds" or "osd.1". An empty selection matches every daemon.
struct DaemonSelection {
  std::vector<std::string> patterns;
  bool includes_daemon(const std::string& daemon_name) const;
};

class Host {
 public:
  // Writes the configuration into `directory`, which must be empty or absent.
  static Host create_directory(const std::filesystem::path& directory, const ClusterSpec& spec);
  static bool is_host_directory(const std::filesystem::path& directory);

  // Opens a directory that create_directory made.
  explicit Host(const std::filesystem::path& directory);

  const ClusterSpec& get_spec() const { return spec_; }
  const std::filesystem::path& get_directory() const { return directory_; }
  ConnectionOptions get_connection_options() const { return {.conf_path = directory_ / "ceph.conf"}; }
  // Rewrites cluster.json and ceph.conf for a cluster with one monitor. No daemon may be running.
  void set_monitor_address(const std::string& address);
  // Gives the stopped monitor's map the configured address, if the map has another, as in a restored copy.
  void update_monitor_map() const;

  // Writes keys for client.admin and `daemons`. The monitors import them when they are formatted.
  void create_keyring(const std::vector<Daemon>& daemons) const;
  // Creates the data directory of `daemon`. Needs no running monitor.
  void format_daemon(const Daemon& daemon) const;
  // Adds a formatted OSD to the OSD map.
  void register_osd(const Daemon& osd, MonitorClient& monitor) const;

  // Does nothing if `daemon` is running. `options` are appended to its command line.
  void start_daemon(const Daemon& daemon, const CommandLine& options = {}) const;
  bool is_daemon_running(const Daemon& daemon) const;
  // Kills the daemons with SIGKILL, so that they flush nothing.
  void kill_daemons(const DaemonSelection& selection) const;

 private:
  CommandLine make_command_line(const Daemon& daemon) const;
  std::filesystem::path get_pid_file(const Daemon& daemon) const;
  std::filesystem::path get_log_file(const Daemon& daemon) const;
  // Returns 0 unless the process that `pid_file` names is one of this host's daemons.
  pid_t find_running_pid(const std::filesystem::path& pid_file) const;

  std::filesystem::path directory_;
  ClusterSpec spec_;
};

std::string generate_uuid();

}  // namespace nsrebuild::lab
