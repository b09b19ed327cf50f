// The pools and ranks that a job covers. The MDS map is only one source for them: `ceph fs new` recreates it
// with one data pool and one rank.
#pragma once

#include "job/recovery_job.h"
#include "planner/planner.h"

namespace nsrebuild::admin {

// Waits for PGs that do not answer, as the scan does, but not for the monitors.
std::vector<uint32_t> wait_for_job_ranks(const job::Backend& backend,
                                         const store::FilesystemInfo& filesystem);

// Returns settings in which only the fields about the filesystem's name, pools and ranks are set.
evidence::Settings query_job_scope(const job::Backend& backend, const store::FilesystemInfo& filesystem);

// By pool id, the other filesystem whose MDS map has the pool or whose name is in its application tag. Covers
// `settings.detached_pools`.
planner::PoolOwners query_pool_owners(store::Cluster& cluster, const evidence::Settings& settings);

}  // namespace nsrebuild::admin
