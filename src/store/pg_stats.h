// The statistics of a pool's PGs, as their primaries have reported them to ceph-mgr some seconds ago.
#pragma once

#include "store/rados_client.h"

namespace nsrebuild::store {

struct PgStats {
  std::string pg_id;
  std::string state;  // For example "active+clean".
  uint64_t unfound_object_count = 0;
  // Unlike the state `inconsistent`, these two outlive a change of the primary.
  bool has_last_scrub_failed = false;
  bool is_last_scrub_deep = false;
  PgCounters counters;
};

// Returns nullopt if no ceph-mgr has listed the PGs. Without a manager capability, that can take a timeout.
std::optional<std::vector<PgStats>> query_pg_stats(RadosClient& client, PoolId pool,
                                                   bool waits_for_overdue_reply = true);

// See Cluster::query_pg_counters.
PoolCounters query_pg_counters(RadosClient& client, const PoolInfo& pool,
                               std::span<const uint32_t> pg_indexes);

}  // namespace nsrebuild::store
