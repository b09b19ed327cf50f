// See Cluster::list_inconsistent_pgs.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

std::set<std::string> list_inconsistent_pgs(RadosClient& client, const PoolInfo& pool,
                                            std::set<std::string> pg_ids);

}  // namespace nsrebuild::store
