// The monitors' sessions, and what their global ids show about when they began.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

struct MonitorSessions {
  std::string name;
  uint64_t rank = 0;
  uint64_t monitor_count = 1;
  std::vector<nlohmann::json> sessions;        // As in the command `sessions`.
  std::vector<nlohmann::json> query_sessions;  // Those that the query itself opened.
  bool is_unreachable = false;  // From this host, although it is in the quorum. Its sessions are unknown.
  bool has_stable_rank = true;  // The monitor map has always had the same members.

  // Whether this monitor allocated the global id of `session`. A client keeps its id when it reconnects.
  bool has_allocated_id(const nlohmann::json& session) const;
};

// Returns one element for each monitor in the quorum.
std::vector<MonitorSessions> query_monitor_sessions(RadosClient& client);

// See Cluster::query_client_move_delay.
std::chrono::seconds query_client_move_delay(RadosClient& client);

// See Cluster::query_id_watermarks.
IdWatermarks query_id_watermarks(RadosClient& client, const FilesystemInfo& filesystem);

}  // namespace nsrebuild::store
