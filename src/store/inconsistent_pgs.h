// See Cluster::list_inconsistent_pgs.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

std::set<std::string> list_inconsistent_pgs(RadosClient& client, const PoolInfo& pool);

}  // namespace nsrebuild::store
