#include "recovery/pg_counter_changes.h"

#include <mutex>

#include "engine/concurrency.h"

namespace nsrebuild::recovery {
namespace {

store::PgCounters get_pg_counters(const store::PoolCounters& pool, uint32_t pg_index) {
  const auto pg = pool.pgs.find(pg_index);
  return pg != pool.pgs.end() ? pg->second : store::PgCounters{.is_uncertain = true};
}

}  // namespace

FilesystemCounters query_filesystem_counters(const job::RecoveryJob& job) {
  const evidence::Settings& settings = job.get_parameters().settings;
  std::vector<store::PoolId> pools(settings.data_pools.begin(), settings.data_pools.end());
  pools.push_back(settings.metadata_pool);
  FilesystemCounters counters;
  std::mutex mutex;
  std::vector<std::function<void()>> queries;
  queries.reserve(pools.size());
  for (const store::PoolId pool : pools) {
    queries.emplace_back([&, pool] {
      std::optional<store::PoolCounters> result = job.get_backend().cluster.query_pg_counters(pool, {});
      const std::lock_guard lock(mutex);
      if (result) counters[pool] = std::move(*result);
    });
  }
  engine::run_concurrently(job.get_backend().runtime, queries);
  return counters;
}

CounterChanges update_counters(store::PoolCounters& recorded, const store::PoolCounters& current,
                               uint32_t pg_count, CounterScope scope) {
  const bool compares_writes = scope == CounterScope::kAllChanges || recorded.is_current;
  CounterChanges changes;
  for (uint32_t index = 0; index < pg_count; ++index) {
    const store::PgCounters before = get_pg_counters(recorded, index);
    const store::PgCounters after = get_pg_counters(current, index);
    const bool is_lost = !before.is_uncertain && after.is_uncertain;
    const bool is_repaired = before.repair_count != after.repair_count;
    if (scope != CounterScope::kLossesAndRepairs) {
      if (before.is_uncertain || is_lost || is_repaired || before.object_count != after.object_count ||
          (compares_writes && before.write_count != after.write_count))
        changes.pg_indexes.insert(index);
    } else if (current.pgs.contains(index) && (is_lost || (is_repaired && !before.is_uncertain))) {
      changes.pg_indexes.insert(index);
    } else {
      // A ceph-mgr that fails during the publication must not cause a comparison of every PG.
      // A scrub ends the uncertainty of a loss, and leaves a lower count, which the job's own writes may
      // offset.
      changes.may_hide_loss |= before.is_uncertain || after.is_uncertain ||
                               before.object_count != after.object_count ||
                               before.write_count != after.write_count;
      continue;
    }
    recorded.pgs[index] = after;
  }
  if (scope != CounterScope::kLossesAndRepairs) recorded.is_current = current.is_current;
  return changes;
}

}  // namespace nsrebuild::recovery
