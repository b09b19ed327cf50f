// The second pass over the journals and purge queues: it turns their live entries into evidence.
#pragma once

#include "engine/job.h"
#include "scan/log_locator.h"
#include "store/cluster.h"

namespace nsrebuild::scan {

void register_log_scan_tasks(engine::TaskRegistry& registry);

// Reads the logs and the tables while the pools are scanned.
class LogScan {
 public:
  // Starts a branch of `coordinator` with the result of locate_logs.
  LogScan(engine::Coordinator& coordinator, store::Cluster& cluster, const evidence::Settings& settings);

  // Needs kSystemObjectsDataset. If a log has other objects than were located, or has been changed since, the
  // branch's output is discarded and the logs are read again. Returns the number of valid entries.
  uint64_t finish_scan();

 private:
  engine::Coordinator& coordinator_;
  const evidence::Settings& settings_;
  const std::vector<Log> logs_;
  uint64_t entry_count_ = 0;
  std::unique_ptr<engine::Branch> branch_;
};

}  // namespace nsrebuild::scan
