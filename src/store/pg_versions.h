// Reads the versions of PGs: see Cluster::read_pg_versions.
#pragma once

#include "store/rados_client.h"

namespace nsrebuild::store {

std::vector<uint64_t> read_pg_versions(RadosClient& client, const PgVersionQuery& query);

}  // namespace nsrebuild::store
