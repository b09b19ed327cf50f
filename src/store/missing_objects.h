// See Cluster::query_missing_objects.
#pragma once

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

MissingObjects query_missing_objects(RadosClient& client, const PoolInfo& pool);

}  // namespace nsrebuild::store
