#include "lab/cluster/bootstrap.h"

#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "base/error.h"

namespace nsrebuild::lab {

using namespace std::chrono_literals;

void wait_until(std::string_view description, const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + 5min;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(fmt::format("timed out waiting until {}", description));
    }
    std::this_thread::sleep_for(50ms);
  }
}

int count_up_osds(MonitorClient& monitor) {
  return monitor.run_command({{"prefix", "osd stat"}}).at("num_up_osds");
}

void create_filesystem(const ClusterSpec& spec, MonitorClient& monitor) {
  const std::string& name = spec.filesystem_name;
  for (const char* suffix : {"_metadata", "_data"}) {
    monitor.run_command({{"prefix", "osd pool create"}, {"pool", name + suffix}, {"pg_num", spec.pg_count}});
  }
  monitor.run_command(
      {{"prefix", "fs new"}, {"fs_name", name}, {"metadata", name + "_metadata"}, {"data", name + "_data"}});
  monitor.run_command({{"prefix", "fs set"},
                       {"fs_name", name},
                       {"var", "max_mds"},
                       {"val", std::to_string(spec.rank_count)}});
}

bool is_filesystem_ready(const ClusterSpec& spec, MonitorClient& monitor) {
  const nlohmann::json fs_map = monitor.run_command({{"prefix", "fs dump"}});
  int active_count = 0;
  for (const auto& daemon : fs_map.at("filesystems").at(0).at("mdsmap").at("info")) {
    active_count += daemon.at("state") == "up:active";
  }
  return active_count == spec.rank_count && std::ssize(fs_map.at("standbys")) == spec.standby_count;
}

}  // namespace nsrebuild::lab
