// Reads the version of every PG of a job's filesystem.
#pragma once

#include "job/staleness.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {

// Sends every probe from this process.
scan::PoolVersions query_pool_versions(const job::RecoveryJob& job);

// On a cluster of many hosts, a new stage sends each probe from the host of the PG's primary. Each OSD
// answers under an OSD map of at least `osd_map_epoch`, which this process has already.
scan::PoolVersions query_pool_versions(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                       uint64_t osd_map_epoch, const std::string& progress_label);

void register_version_task(engine::TaskRegistry& registry,
                           const std::shared_ptr<job::StalenessCheck>& staleness_check);

}  // namespace nsrebuild::recovery
