#include "recovery/job_scope.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "recovery/job_ranks.h"

namespace nsrebuild::recovery {
namespace {

// The pools outside `filesystem` that could be data pools of it.
std::vector<store::PoolInfo> list_detached_pools(store::Cluster& cluster,
                                                 const store::FilesystemInfo& filesystem) {
  std::vector<store::PoolInfo> pools = cluster.list_pools();
  std::erase_if(pools, [&](const store::PoolInfo& pool) {
    return filesystem.uses_pool(pool.id) || !pool.may_hold_file_data;
  });
  return pools;
}

// Waits for PGs that do not answer, as the scan does, but not for the monitors.
std::vector<uint32_t> wait_for_job_ranks(const job::Backend& backend,
                                         const store::FilesystemInfo& filesystem) {
  while (true) {
    try {
      return select_job_ranks(backend.store, filesystem);
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ETIMEDOUT) throw;
      spdlog::warn("waiting: {}", error.what());
    }
    backend.cluster.wait_for_latest_osd_map();
  }
}

}  // namespace

merge::Settings query_job_scope(const job::Backend& backend, const store::FilesystemInfo& filesystem) {
  merge::Settings settings{
      .metadata_pool = filesystem.metadata_pool,
      .data_pools = filesystem.data_pools,
      .ranks = wait_for_job_ranks(backend, filesystem),
      .filesystem_name = filesystem.name,
      .has_inline_data = backend.cluster.query_inline_data(filesystem.name),
      // A recreated MDS map has the default limit, whatever the files' sizes.
      .max_file_size = filesystem.is_recreated ? uint64_t{INT64_MAX} : filesystem.max_file_size};
  absl::c_set_difference(settings.ranks, filesystem.in_ranks, std::back_inserter(settings.inactive_ranks),
                         std::less<int64_t>());
  for (const store::PoolInfo& pool : list_detached_pools(backend.cluster, filesystem)) {
    settings.detached_pools.emplace(pool.id, pool.name);
    // The tag alone proves nothing: it may be that of an earlier filesystem with the same name.
    if (pool.data_filesystem_name != filesystem.name) continue;
    spdlog::warn(
        "pool '{0}' is tagged as a data pool of '{1}', but is not in its MDS map and is not scanned; if "
        "files "
        "use it, run `ceph osd pool application rm {0} cephfs data` and `ceph fs add_data_pool {1} {0}` "
        "first",
        pool.name, filesystem.name);
  }
  return settings;
}

}  // namespace nsrebuild::recovery
