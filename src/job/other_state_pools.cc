#include "job/other_state_pools.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "job/backup_pool_name.h"
#include "job/scratch_pool.h"

namespace nsrebuild::job {

// A pool that is down, forbidden or corrupt is a reason for naming another one.
std::vector<std::string> visit_jobs_in_other_pools(const Backend& backend,
                                                   const store::FilesystemInfo& filesystem,
                                                   store::PoolId state_pool,
                                                   const std::function<void(const RecoveryJob&)>& visit) {
  std::vector<std::string> skipped_pool_names;
  std::set<std::string> foreign_pool_names;
  std::set<std::string> jobless_pool_names;
  for (const store::FilesystemInfo& other : backend.cluster.list_filesystems()) {
    jobless_pool_names.insert(get_backup_pool_name(other.name));
    jobless_pool_names.insert(get_scratch_pool_name(other.name));
    if (other.name != filesystem.name)
      foreign_pool_names.insert(JobSelector{other.name}.get_state_pool_name());
  }
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    const bool is_default_pool = pool.name == JobSelector{filesystem.name}.get_state_pool_name();
    if (pool.id == state_pool || jobless_pool_names.contains(pool.name) ||
        !(is_default_pool || pool.applications.contains(store::kPoolApplication)))
      continue;
    // Another filesystem's default pool rarely has a job of this one, so its failure must not affect a job.
    const bool is_foreign_pool = foreign_pool_names.contains(pool.name);
    try {
      if (is_foreign_pool &&
          std::ranges::any_of(backend.cluster.list_pg_placements(pool.id), &store::PgPlacement::is_inactive))
        continue;
      for (const RecoveryJob& job :
           RecoveryJob::list_jobs(backend, {backend, {pool.id, filesystem.id}, filesystem.name})) {
        if (job.get_parameters().settings.metadata_pool == filesystem.metadata_pool &&
            !job.has_mds_run(filesystem))
          visit(job);
      }
    } catch (const Error& error) {
      if (is_foreign_pool) continue;
      spdlog::warn("the jobs in pool '{}' are not read: {}", pool.name, error.what());
      skipped_pool_names.push_back(pool.name);
    }
  }
  return skipped_pool_names;
}

}  // namespace nsrebuild::job
