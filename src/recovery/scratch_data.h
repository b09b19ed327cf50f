// Decides whether a recovery gets a scratch pool, and which datasets go there. See journal/scratch-pool.md.
#pragma once

#include "admin/preflight.h"
#include "engine/job.h"

namespace nsrebuild::recovery {

// For a new state pool or scratch pool.
uint32_t choose_pg_count(store::Cluster& cluster);

// Creates the scratch pool on the hosts of a data pool, if that pays. A job needs none, so a failure is only
// a warning.
void create_scratch_pool(store::Cluster& cluster, const admin::Preflight& preflight, store::PoolId state_pool,
                         const std::string& filesystem_name);

// Has no pool if the filesystem has none.
engine::ScratchSpec query_scratch_spec(store::Cluster& cluster, const std::string& filesystem_name);

}  // namespace nsrebuild::recovery
