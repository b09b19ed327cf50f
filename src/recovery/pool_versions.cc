#include "recovery/pool_versions.h"

#include <fmt/format.h>

#include "engine/concurrency.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kFunction[] = "read_pg_versions";
constexpr char kStageCountValue[] = "pg_version_stage_count";
// With fewer hosts, all probes from one process take less time than a stage.
constexpr size_t kMinHostCountForStage = 64;

// Some PGs of one pool. A task gets a list of these without `versions`, and returns it with them.
struct PgGroup {
  store::PoolId pool = -1;
  uint32_t pg_count = 0;
  std::vector<uint32_t> pg_indices;
  std::vector<uint64_t> versions;
  NSREBUILD_FIELDS(pool, pg_count, pg_indices, versions)
};

std::vector<store::PoolId> list_pools(const job::RecoveryJob& job) {
  std::vector<store::PoolId> pools = job.get_parameters().settings.data_pools;
  pools.push_back(job.get_parameters().settings.metadata_pool);
  return pools;
}

// The result is the name of a maximum, which reaches the driver in the task's commit. A dataset would cost a
// run on each host, and a merge.
void run_version_task(engine::TaskContext& context, job::StalenessCheck& staleness_check) {
  staleness_check.fetch_osd_map(deserialize<uint64_t>(context.get_stage_parameters()));
  store::Cluster& cluster = staleness_check.get_job().get_backend().cluster;
  auto groups = deserialize<std::vector<PgGroup>>(context.get_task_parameters());
  for (PgGroup& group : groups)
    group.versions = cluster.read_pg_versions({group.pool, group.pg_count, group.pg_indices});
  context.raise_maximum(serialize(groups), 1);
}

}  // namespace

scan::PoolVersions query_pool_versions(const job::RecoveryJob& job) {
  scan::PoolVersions versions;
  std::vector<std::function<void()>> queries;
  for (const store::PoolId pool : list_pools(job)) {
    queries.emplace_back([&job, pool, &pool_versions = versions[pool]] {
      pool_versions = job.get_backend().cluster.query_pg_versions(pool);
    });
  }
  engine::run_concurrently(job.get_backend().runtime, queries);
  return versions;
}

scan::PoolVersions query_pool_versions(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                       uint64_t osd_map_epoch, const std::string& progress_label) {
  const store::OsdPlacement& placement = coordinator.get_placement();
  if (std::set(placement.osd_hosts.begin(), placement.osd_hosts.end()).size() < kMinHostCountForStage)
    return query_pool_versions(job);

  scan::PoolVersions versions;
  std::map<std::string_view, std::vector<PgGroup>> groups_by_host;
  for (const store::PoolId pool : list_pools(job)) {
    // The PGs may have split or merged since the placement was stored.
    const uint32_t pg_count = job.get_backend().cluster.get_pool(pool).pg_count;
    versions[pool].assign(pg_count, store::PgVersionQuery::kUnknownVersion);
    for (uint32_t pg_index = 0; pg_index < pg_count; ++pg_index) {
      std::vector<PgGroup>& groups = groups_by_host[placement.find_primary_host(
          pool, store::compute_pg_range(pg_index, pg_count).first)];
      if (groups.empty() || groups.back().pool != pool) groups.push_back({pool, pg_count});
      groups.back().pg_indices.push_back(pg_index);
    }
  }
  // The versions of an earlier stage are outdated, so no stage is resumed.
  engine::StageSpec stage{
      .name = fmt::format("{}.{}", kFunction, coordinator.increment_value(kStageCountValue)),
      .function = kFunction,
      .progress_label = progress_label,
      .parameters = serialize(osd_map_epoch)};
  for (const auto& [host, groups] : groups_by_host)
    stage.tasks.push_back({serialize(groups), {0, 0}, std::string(host), fmt::format("the PGs of {}", host)});
  for (const auto& [encoded_groups, value] : coordinator.run_stage(stage).maxima) {
    for (const PgGroup& group : deserialize<std::vector<PgGroup>>(encoded_groups)) {
      for (size_t index = 0; index < group.pg_indices.size(); ++index)
        versions.at(group.pool).at(group.pg_indices[index]) = group.versions.at(index);
    }
  }
  return versions;
}

void register_version_task(engine::TaskRegistry& registry,
                           const std::shared_ptr<job::StalenessCheck>& staleness_check) {
  registry[kFunction] = [staleness_check](engine::TaskContext& context) {
    run_version_task(context, *staleness_check);
  };
}

}  // namespace nsrebuild::recovery
