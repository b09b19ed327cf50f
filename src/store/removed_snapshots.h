// The snapshot ids that OSD maps record as removed from a pool.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

// See Cluster::query_pool_snapshots.
PoolSnapshotInfo read_pool_snapshots(RadosClient& client, const PoolInfo& pool);
// See Cluster::query_pending_removals.
std::set<std::pair<uint64_t, uint64_t>> read_pending_removals(RadosClient& client, const PoolInfo& pool);

}  // namespace nsrebuild::store
