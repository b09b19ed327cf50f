// The pool for the runs of a job that can be recomputed. It has the application tag of a state pool, but
// never a job.
#pragma once

#include "store/cluster.h"

namespace nsrebuild::job {

std::string get_scratch_pool_name(const std::string& filesystem_name);

// Returns nullopt unless that pool exists, is replicated, and belongs to nsrebuild alone.
std::optional<store::PoolId> find_scratch_pool(store::Cluster& cluster, const std::string& filesystem_name);

}  // namespace nsrebuild::job
