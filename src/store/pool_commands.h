// The monitor commands that list and create pools.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

std::vector<PoolInfo> list_pools(RadosClient& client);

// See Cluster::probe_pg_limit.
void probe_pg_limit(RadosClient& client, const std::string& name, const PoolInfo& model);

// See Cluster::create_pool_like. Also returns whether this call has completed the pool's creation.
std::pair<PoolInfo, bool> create_pool_like(RadosClient& client, Cluster& cluster, const std::string& name,
                                           const PoolInfo& model, uint32_t pg_count);

}  // namespace nsrebuild::store
