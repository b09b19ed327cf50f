#include "admin/job_scope.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "admin/job_ranks.h"
#include "store/pool_tags.h"

namespace nsrebuild::admin {
namespace {

// Returns a filesystem other than `filesystem_name` whose MDS map has `pool`.
std::optional<store::FilesystemInfo> find_other_filesystem(store::Cluster& cluster, store::PoolId pool,
                                                           const std::string& filesystem_name) {
  for (const store::FilesystemInfo& other : cluster.list_filesystems()) {
    if (other.name != filesystem_name && other.uses_pool(pool)) return other;
  }
  return std::nullopt;
}

// The pools outside `filesystem` that could be data pools of it.
std::vector<store::PoolInfo> list_detached_pools(store::Cluster& cluster,
                                                 const store::FilesystemInfo& filesystem) {
  std::vector<store::PoolInfo> pools = cluster.list_pools();
  std::erase_if(pools, [&](const store::PoolInfo& pool) {
    if (filesystem.uses_pool(pool.id) || !pool.may_hold_file_data) return true;
    if (pool.data_filesystem_name == filesystem.name) return false;
    // A pool that was given to another filesystem equals a deleted one. A new MDS map that shares its first
    // data pool with the other one is for the same files, in an alternate metadata pool.
    const auto other = find_other_filesystem(cluster, pool.id, filesystem.name);
    return other && !(filesystem.is_recreated && other->uses_pool(filesystem.data_pools.front()));
  });
  return pools;
}

}  // namespace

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

evidence::Settings query_job_scope(const job::Backend& backend, const store::FilesystemInfo& filesystem) {
  evidence::Settings settings{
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
    if (pool.data_filesystem_name != filesystem.name ||
        find_other_filesystem(backend.cluster, pool.id, filesystem.name))
      continue;
    spdlog::warn(
        "pool '{0}' is tagged as a data pool of '{1}', but is not in its MDS map and is not scanned; if "
        "files "
        "use it, run `ceph osd pool application rm {0} cephfs data` and `ceph fs add_data_pool {1} {0}` "
        "first",
        pool.name, filesystem.name);
  }
  return settings;
}

planner::PoolOwners query_pool_owners(store::Cluster& cluster, const evidence::Settings& settings) {
  planner::PoolOwners owners;
  if (settings.detached_pools.empty()) return owners;
  const std::vector<store::PoolInfo> pools = cluster.list_pools();
  for (const store::PoolInfo& pool : pools) {
    if (!settings.detached_pools.contains(pool.id)) continue;
    const std::string& tag = pool.data_filesystem_name;
    if (const auto other = find_other_filesystem(cluster, pool.id, settings.filesystem_name)) {
      owners[pool.id] = {other->name};
    } else if (!tag.empty() && tag != settings.filesystem_name) {
      // A filesystem whose MDS map has not been recreated yet still has its metadata pool.
      owners[pool.id] = {tag, absl::c_none_of(pools, [&](const store::PoolInfo& candidate) {
                           return candidate.id != settings.metadata_pool &&
                                  store::get_metadata_tag(candidate) == tag;
                         })};
    }
  }
  return owners;
}

}  // namespace nsrebuild::admin
