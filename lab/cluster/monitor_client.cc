#include "lab/cluster/monitor_client.h"

#include <fmt/format.h>

#include <cstring>

#include "base/error.h"

namespace nsrebuild::lab {
namespace {

constexpr const char* kMarkerKey = "nsrebuild/lab";
constexpr const char* kUnsetFsid = "00000000-0000-0000-0000-000000000000";

const char* get_pointer_or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

void check_result(int result, std::string_view operation) {
  if (result < 0) throw Error(fmt::format("cannot {}: {}", operation, std::strerror(-result)));
}

}  // namespace

MonitorClient::MonitorClient(const ConnectionOptions& options) {
  check_result(rados_.init(get_pointer_or_null(options.client_id)), "initialize librados");
  check_result(rados_.conf_read_file(get_pointer_or_null(options.conf_path)), "read the Ceph configuration");
  check_result(rados_.conf_parse_env(nullptr), "parse CEPH_ARGS");
  if (!options.keyring_path.empty()) rados_.conf_set("keyring", options.keyring_path.c_str());
  rados_.conf_set("client_mount_timeout", "20");
  rados_.conf_set("rados_mon_op_timeout", "60");
  // librados accepts any cluster that answers at the monitor's address, and then overwrites the option.
  std::string expected_fsid;
  std::string actual_fsid;
  check_result(rados_.conf_get("fsid", expected_fsid), "read the option fsid");
  check_result(rados_.connect(), "connect to the monitors");
  check_result(rados_.cluster_fsid(&actual_fsid), "read the cluster's fsid");
  if (expected_fsid != kUnsetFsid && actual_fsid != expected_fsid) {
    throw Error(fmt::format("the monitor belongs to cluster {}, but the configuration has fsid {}",
                            actual_fsid, expected_fsid),
                ExitCode::kRefused);
  }
}

nlohmann::json MonitorClient::run_command(nlohmann::json command) {
  command["format"] = "json";
  librados::bufferlist output;
  std::string status;
  const int result = rados_.mon_command(command.dump(), {}, &output, &status);
  check_result(result, fmt::format("run the monitor command {} ({})", command.dump(), status));
  return output.length() == 0 ? nlohmann::json() : nlohmann::json::parse(output.to_str());
}

void mark_lab_cluster(MonitorClient& monitor) {
  monitor.run_command({{"prefix", "config-key set"}, {"key", kMarkerKey}, {"val", "1"}});
}

void require_lab_cluster(const ConnectionOptions& options) {
  const auto keys = MonitorClient(options).run_command({{"prefix", "config-key dump"}, {"key", kMarkerKey}});
  if (!keys.contains(kMarkerKey)) {
    throw Error("this is not a lab cluster: nsrebuild-lab uses only clusters that it started",
                ExitCode::kRefused);
  }
}

}  // namespace nsrebuild::lab
