// Finds the filesystem's former clients in its session maps and journals, before the scan.
#pragma once

#include "engine/job.h"
#include "scan/log_index.h"
#include "store/cluster.h"

namespace nsrebuild::scan {

struct ClientScan {
  RecordedClients clients;
  // A session map or a live part of a journal is lost or was reset, so a client may have no record.
  bool has_lost_records = false;
};

void register_client_scan_tasks(engine::TaskRegistry& registry);

// Returns the logs as the job first found them. Lists the metadata pool only if no header locates the journal
// of some rank, so a log may have further objects.
std::vector<Log> locate_logs(engine::Coordinator& coordinator, store::Cluster& cluster,
                             const evidence::Settings& settings);

// Reads every surviving journal entry, even if it has expired or precedes a reset.
ClientScan scan_recorded_clients(engine::Coordinator& coordinator, store::Cluster& cluster,
                                 const evidence::Settings& settings);

}  // namespace nsrebuild::scan
