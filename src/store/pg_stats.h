// The statistics of a pool's PGs, as their primaries have reported them to ceph-mgr some seconds ago.
#pragma once

#include "store/rados_client.h"

namespace nsrebuild::store {

struct PgStats {
  std::string pg_id;
  uint32_t pg_index = 0;
  std::string state;  // For example "active+clean".
  uint64_t unfound_object_count = 0;
  // Unlike the state `inconsistent`, these two outlive a change of the primary.
  bool has_last_scrub_failed = false;
  bool is_last_scrub_deep = false;
  PgCounters counters;
  uint64_t reported_epoch = 0;
  PgInterval interval;  // Only from query_primary_stats.

  bool is_inconsistent() const {
    return has_last_scrub_failed || state.find("inconsistent") != std::string::npos;
  }
};

// Current statistics. Omits a PG whose primary refuses the query. Returns nullopt without the OSD capability
// `allow *`.
std::optional<std::vector<PgStats>> query_primary_stats(RadosClient& client, PoolId pool,
                                                        std::span<const uint32_t> pg_indexes);

// Returns nullopt if no ceph-mgr has listed the PGs. Without a manager capability, that can take a timeout.
std::optional<std::vector<PgStats>> query_pg_stats(RadosClient& client, PoolId pool,
                                                   bool waits_for_overdue_reply = true);

// See Cluster::query_statistics_period.
std::chrono::seconds query_statistics_period(RadosClient& client);

// See Cluster::query_pg_counters.
PoolCounters query_pg_counters(RadosClient& client, const PoolInfo& pool,
                               std::span<const uint32_t> pg_indexes);

}  // namespace nsrebuild::store
