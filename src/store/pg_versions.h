// Reads the version of each PG of a pool: see Cluster::query_pg_versions.
#pragma once

#include "store/rados_client.h"

namespace nsrebuild::store {

std::vector<uint64_t> read_pg_versions(RadosClient& client, PoolId pool, uint32_t pg_count);

}  // namespace nsrebuild::store
