// Monitor commands, and the marker that distinguishes a lab cluster from any other.
#pragma once

#include <nlohmann/json.hpp>
#include <rados/librados.hpp>

#include "store/rados.h"

namespace nsrebuild::lab {

using store::ConnectionOptions;

class MonitorClient {
 public:
  // Throws an Error with ExitCode::kRefused if the configuration has an fsid, and the cluster has another.
  explicit MonitorClient(const ConnectionOptions& options);

  // Runs a command such as {{"prefix", "fs get"}, {"fs_name", "cephfs"}}. Returns its JSON output, or null if
  // it has none. Throws if it fails.
  nlohmann::json run_command(nlohmann::json command);
  librados::Rados& get_rados() { return rados_; }

 private:
  librados::Rados rados_;
};

void mark_lab_cluster(MonitorClient& monitor);

// Throws an Error with ExitCode::kRefused unless `nsrebuild-lab start` created the cluster. Every lab command
// that connects to a cluster calls this first.
void require_lab_cluster(const ConnectionOptions& options);

}  // namespace nsrebuild::lab
