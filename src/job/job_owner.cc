#include "job/job_owner.h"

#include <fmt/format.h>

namespace nsrebuild::job {

void require_own_job(const RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  const store::PoolId metadata_pool = job.get_parameters().settings.metadata_pool;
  if (metadata_pool == filesystem.metadata_pool) return;
  for (const store::FilesystemInfo& other : job.get_backend().cluster.list_filesystems()) {
    if (other.metadata_pool != metadata_pool) continue;
    throw Error(
        fmt::format(
            "job {} in the state pool is that of filesystem '{}'; name another pool with --state-pool",
            job.get_number(), other.name),
        ExitCode::kRefused);
  }
}

RecoveryJob open_own_job(const Backend& backend, const JobSelector& selector) {
  RecoveryJob job = RecoveryJob::open(backend, selector);
  require_own_job(job, backend.cluster.get_filesystem(selector.filesystem_name));
  return job;
}

}  // namespace nsrebuild::job
