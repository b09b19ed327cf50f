#include "job/pool_versions.h"

#include <fmt/format.h>

#include "store/placement.h"

namespace nsrebuild::job {
namespace {

using PgVersions = std::vector<std::optional<uint64_t>>;
using PoolVersions = std::map<store::PoolId, PgVersions>;

constexpr std::string_view kPoolVersionsValue = "pool_versions";

bool has_own_writes(const RecoveryJob& job) {
  const Control control = job.get_control_object().read_control();
  return control.has_started_publication || control.has_client_writes;
}

std::optional<std::string> compare_pg_versions(store::PoolId pool, const PgVersions& recorded,
                                               const PgVersions& current) {
  if (current.size() != recorded.size()) return std::nullopt;
  for (uint32_t index = 0; index < current.size(); ++index) {
    if (recorded[index] && current[index] && recorded[index] != current[index]) {
      return fmt::format("another program has written to PG {} since the plan was made",
                         store::format_pg_id(pool, index));
    }
  }
  return std::nullopt;
}

}  // namespace

void record_pool_versions(engine::Coordinator& coordinator, const RecoveryJob& job) {
  coordinator.memoize_value(kPoolVersionsValue, [&] {
    const merge::Settings& settings = job.get_parameters().settings;
    store::Cluster& cluster = job.get_backend().cluster;
    PoolVersions versions{{settings.metadata_pool, cluster.query_pg_versions(settings.metadata_pool)}};
    for (const store::PoolId pool : settings.data_pools) versions[pool] = cluster.query_pg_versions(pool);
    return serialize(versions);
  });
}

std::optional<std::string> find_modified_pg(const RecoveryJob& job) {
  const std::optional<std::string> stored = job.get_engine_job().get_value(kPoolVersionsValue);
  if (!stored || has_own_writes(job)) return std::nullopt;
  for (const auto& [pool, recorded] : deserialize<PoolVersions>(*stored)) {
    const auto reason =
        compare_pg_versions(pool, recorded, job.get_backend().cluster.query_pg_versions(pool));
    if (reason) return has_own_writes(job) ? std::nullopt : reason;
  }
  return std::nullopt;
}

}  // namespace nsrebuild::job
