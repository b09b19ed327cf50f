#include "lab/cluster/host.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"

namespace nsrebuild::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSpecFile = "cluster.json";
// In a monitor's data directory: the address that its monitor map has.
constexpr const char* kMonitorAddressFile = "lab_address";
// A UNIX socket path has at most 107 bytes, and the admin sockets are in run/.
constexpr size_t kMaxDirectoryLength = 85;

void write_file(const fs::path& path, const std::string& content) {
  std::ofstream file(path);
  if (!(file << content).flush()) throw Error(fmt::format("cannot write {}", path.string()));
}

std::string read_first_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

void write_configuration(const ClusterSpec& spec, const fs::path& directory) {
  write_file(directory / "ceph.conf", format_ceph_conf(spec, directory));
  write_file(directory / kSpecFile, nlohmann::json(spec).dump(2));
}

}  // namespace

std::string generate_uuid() { return read_first_line("/proc/sys/kernel/random/uuid"); }

bool DaemonSelection::includes_daemon(const std::string& daemon_name) const {
  return patterns.empty() || std::any_of(patterns.begin(), patterns.end(), [&](const std::string& pattern) {
           return daemon_name == pattern || daemon_name.starts_with(pattern + ".");
         });
}

Host Host::create_directory(const fs::path& directory, const ClusterSpec& spec) {
  const fs::path path = fs::weakly_canonical(fs::absolute(directory));
  if (fs::exists(path) && !fs::is_empty(path)) {
    throw Error(fmt::format("{} is neither empty nor a lab cluster", path.string()), ExitCode::kRefused);
  }
  if (path.string().size() > kMaxDirectoryLength ||
      path.string().find_first_of(" ,;#$=") != std::string::npos) {
    throw Error(
        fmt::format("Ceph needs a directory path of at most {} bytes with no space or any of ,;#$=: {}",
                    kMaxDirectoryLength, path.string()),
        ExitCode::kUsage);
  }
  fs::create_directories(path / "run");
  fs::create_directories(path / "log");
  write_configuration(spec, fs::canonical(path));
  return Host(path);
}

bool Host::is_host_directory(const fs::path& directory) { return fs::exists(directory / kSpecFile); }

Host::Host(const fs::path& directory) {
  if (!is_host_directory(directory)) {
    throw Error(fmt::format("{} is not a lab cluster", directory.string()), ExitCode::kRefused);
  }
  directory_ = fs::canonical(directory);
  spec_ = nlohmann::json::parse(std::ifstream(directory_ / kSpecFile));
}

void Host::set_monitor_address(const std::string& address) {
  spec_.monitor_addresses = {address};
  write_configuration(spec_, directory_);
}

void Host::update_monitor_map() const {
  const Daemon monitor{"mon", 0};
  const std::string& address = spec_.monitor_addresses.front();
  const fs::path address_file = directory_ / monitor.get_name() / kMonitorAddressFile;
  if (read_first_line(address_file) == address) return;
  const fs::path monmap = directory_ / "run" / (monitor.get_name() + ".monmap");
  const auto run_monitor = [&](const char* option) {
    CommandLine command_line = make_command_line(monitor);
    command_line.insert(command_line.end(), {option, monmap});
    run_tool(command_line, get_log_file(monitor));
  };
  run_monitor("--extract-monmap");
  run_tool({"monmaptool", "--rm", monitor.get_id(), monmap}, get_log_file(monitor));
  run_tool({"monmaptool", "--addv", monitor.get_id(), fmt::format("[v2:{}]", address), monmap},
           get_log_file(monitor));
  run_monitor("--inject-monmap");
  write_file(address_file, address);
}

void Host::create_keyring(const std::vector<Daemon>& daemons) const {
  const fs::path key_file = directory_ / "run" / "key";
  run_tool({"ceph-authtool", "--gen-print-key"}, key_file);
  // One key serves every entity: the lab tests capabilities, and keeps no secrets.
  const std::string key = read_first_line(key_file);
  fs::remove(key_file);
  std::string keyring = fmt::format("[mon.]\nkey = {}\ncaps mon = allow *\n", key);
  const auto add_entity = [&](const std::string& name) {
    keyring += fmt::format("[{}]\nkey = {}\n", name, key);
    for (const char* service : {"mon", "mgr", "osd", "mds"})
      keyring += fmt::format("caps {} = allow *\n", service);
  };
  add_entity("client.admin");
  for (const Daemon& daemon : daemons) {
    if (daemon.type != "mon") add_entity(daemon.get_name());
  }
  write_file(directory_ / "keyring", keyring);
  fs::permissions(directory_ / "keyring", fs::perms::owner_read | fs::perms::owner_write);
}

void Host::format_daemon(const Daemon& daemon) const {
  const fs::path data_directory = directory_ / daemon.get_name();
  fs::create_directories(data_directory);
  CommandLine command_line = make_command_line(daemon);
  if (daemon.type == "mon") {
    const fs::path monmap = directory_ / "run" / (daemon.get_name() + ".monmap");
    CommandLine monmaptool = {"monmaptool", "--create", "--fsid", spec_.fsid, monmap};
    for (size_t index = 0; index < spec_.monitor_addresses.size(); ++index) {
      monmaptool.insert(monmaptool.end(), {"--addv", std::to_string(index),
                                           fmt::format("[v2:{}]", spec_.monitor_addresses[index])});
    }
    run_tool(monmaptool, get_log_file(daemon));
    command_line.insert(command_line.end(), {"--mkfs", "--monmap", monmap});
    run_tool(command_line, get_log_file(daemon));
    write_file(data_directory / kMonitorAddressFile, spec_.monitor_addresses.at(daemon.index));
  } else if (daemon.type == "osd") {
    command_line.insert(command_line.end(), {"--mkfs", "--no-mon-config", "--osd-uuid", generate_uuid()});
    run_tool(command_line, get_log_file(daemon));
  }
}

void Host::register_osd(const Daemon& osd, MonitorClient& monitor) const {
  const std::string uuid = read_first_line(directory_ / osd.get_name() / "fsid");
  monitor.run_command({{"prefix", "osd new"}, {"uuid", uuid}, {"id", osd.index}});
}

void Host::start_daemon(const Daemon& daemon, const CommandLine& options) const {
  if (is_daemon_running(daemon)) return;
  CommandLine command_line = make_command_line(daemon);
  command_line.insert(command_line.end(), options.begin(), options.end());
  write_file(get_pid_file(daemon), std::to_string(spawn_process(command_line, get_log_file(daemon))));
}

bool Host::is_daemon_running(const Daemon& daemon) const {
  return find_running_pid(get_pid_file(daemon)) != 0;
}

void Host::kill_daemons(const DaemonSelection& selection) const {
  std::vector<pid_t> pids;
  std::vector<fs::path> pid_files;
  for (const fs::path& path : fs::directory_iterator(directory_ / "run")) {
    if (path.extension() != ".pid" || !selection.includes_daemon(path.stem())) continue;
    pid_files.push_back(path);
    if (const pid_t pid = find_running_pid(path)) pids.push_back(pid);
  }
  kill_processes(pids);
  for (const fs::path& path : pid_files) fs::remove(path);
}

CommandLine Host::make_command_line(const Daemon& daemon) const {
  const std::string conf_path = get_connection_options().conf_path;
  if (daemon.type == "agent") {
    const fs::path program = fs::read_symlink("/proc/self/exe").replace_filename("nsrebuild");
    CommandLine agent = {program, "agent", "--fs", spec_.filesystem_name, "--conf", conf_path};
    if (!spec_.host_name.empty()) agent.insert(agent.end(), {"--host", spec_.host_name});
    return agent;
  }
  CommandLine command_line = {"ceph-" + daemon.type, "--foreground", "--id",
                              daemon.get_id(),       "--conf",       conf_path};
  if (daemon.type == "mon") {
    command_line.insert(command_line.end(),
                        {"--public-addr", "v2:" + spec_.monitor_addresses.at(daemon.index)});
  }
  if (daemon.type == "osd" && !spec_.host_name.empty()) {
    command_line.insert(command_line.end(), {"--crush-location", "root=default host=" + spec_.host_name});
  }
  return command_line;
}

fs::path Host::get_pid_file(const Daemon& daemon) const {
  return directory_ / "run" / (daemon.get_name() + ".pid");
}

fs::path Host::get_log_file(const Daemon& daemon) const {
  return directory_ / "log" / (daemon.get_name() + ".log");
}

pid_t Host::find_running_pid(const fs::path& pid_file) const {
  pid_t pid = 0;
  std::ifstream(pid_file) >> pid;
  return pid > 0 && is_process_running(pid, get_connection_options().conf_path) ? pid : 0;
}

}  // namespace nsrebuild::lab
