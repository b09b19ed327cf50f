// See the methods of Cluster with these names.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

std::set<std::string> list_inconsistent_pgs(RadosClient& client, const PoolInfo& pool,
                                            std::set<std::string> pg_ids);
std::set<std::string> list_reported_inconsistent_pgs(RadosClient& client, PoolId pool, bool queries_manager);
PrimaryReport query_primaries(RadosClient& client, const PrimaryQuery& query);

}  // namespace nsrebuild::store
