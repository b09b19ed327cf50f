#include "job/job_owner.h"

#include <fmt/format.h>

#include "store/pool_tags.h"

namespace nsrebuild::job {
namespace {

std::string describe_filesystem(const std::string& name) { return fmt::format("filesystem '{}'", name); }

}  // namespace

std::optional<std::string> describe_other_owner(const RecoveryJob& job,
                                                const store::FilesystemInfo& filesystem) {
  const evidence::Settings& settings = job.get_parameters().settings;
  if (settings.metadata_pool == filesystem.metadata_pool) return std::nullopt;
  store::Cluster& cluster = job.get_backend().cluster;
  for (const store::FilesystemInfo& other : cluster.list_filesystems()) {
    if (other.metadata_pool == settings.metadata_pool)
      return other.name == filesystem.name ? std::nullopt : std::optional(describe_filesystem(other.name));
  }
  // `filesystem` has a new metadata pool, and the tag of the old one may be its former name.
  if (filesystem.uses_pool(settings.data_pools.at(0))) return std::nullopt;
  for (const store::PoolInfo& pool : cluster.list_pools()) {
    const std::string name = store::get_metadata_tag(pool);
    if (pool.id == settings.metadata_pool && !name.empty() && name != filesystem.name)
      return describe_filesystem(name);
  }
  return "a filesystem with other pools";
}

void require_own_job(const RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (const auto owner = describe_other_owner(job, filesystem)) {
    throw Error(fmt::format("job {} in the state pool is that of {}; name another pool with --state-pool",
                            job.get_number(), *owner),
                ExitCode::kRefused);
  }
}

RecoveryJob open_own_job(const Backend& backend, const JobSelector& selector) {
  RecoveryJob job = RecoveryJob::open(backend, selector);
  require_own_job(job, backend.cluster.get_filesystem(selector.filesystem_name));
  return job;
}

}  // namespace nsrebuild::job
