// The ReplicaComparator on RADOS.
#pragma once

#include <memory>

#include "store/rados_client.h"
#include "store/replica_comparator.h"

namespace nsrebuild::store {

// `cluster` and `client` must outlive the result. It connects with `options` when it first reads a copy.
std::unique_ptr<ReplicaComparator> make_rados_replica_comparator(Cluster& cluster, RadosClient& client,
                                                                 const ConnectionOptions& options);

}  // namespace nsrebuild::store
