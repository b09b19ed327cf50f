#include "job/lost_state_pointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "job/counter_object.h"
#include "job/interlock_keys.h"

namespace nsrebuild::job {
namespace {

// The monitors give out ids from 1. A listing would read every object of a shared pool.
constexpr int64_t kMaxProbedId = 256;

bool has_unfinished_repair(const Backend& backend, const store::FilesystemInfo& filesystem,
                           const JobCounter& counter) {
  if (!has_unfinished_writes(counter)) return false;
  return std::ranges::any_of(RecoveryJob::list_jobs(backend, counter), [&](const RecoveryJob& job) {
    return job.get_parameters().settings.metadata_pool == filesystem.metadata_pool &&
           !job.has_mds_run(filesystem);
  });
}

std::optional<JobSeries> find_series_in_pool(const Backend& backend, const store::FilesystemInfo& filesystem,
                                             store::PoolId pool) {
  if (std::ranges::any_of(backend.cluster.list_pg_placements(pool), &store::PgPlacement::is_inactive))
    return std::nullopt;
  std::vector<store::ReadRequest> requests;
  for (int64_t id = 1; id <= kMaxProbedId; ++id) requests.push_back({get_counter_object({pool, id})});
  const std::vector<store::ReadResult> results = backend.store.read_batch(requests);
  for (JobSeries series{pool, kMaxProbedId}; series.filesystem_id > 0; --series.filesystem_id) {
    if (results[series.filesystem_id - 1].exists &&
        has_unfinished_repair(backend, filesystem, {backend, series, filesystem.name}))
      return series;
  }
  return std::nullopt;
}

}  // namespace

bool restore_state_pointer(const Backend& backend, const store::FilesystemInfo& filesystem,
                           const std::optional<JobCounter>& selected_counter) {
  const StatePointer pointer(backend, filesystem.metadata_pool);
  if (pointer.get_series() ||
      count_interlocked_ranks(backend.store, {.metadata_pool = filesystem.metadata_pool, .ranks = {0}}) ==
          0 ||
      (selected_counter && has_unfinished_writes(*selected_counter)))
    return false;
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    std::optional<JobSeries> series;
    try {
      if (!pool.erasure_coded && !filesystem.uses_pool(pool.id))
        series = find_series_in_pool(backend, filesystem, pool.id);
    } catch (const Error& error) {
      spdlog::debug("pool '{}' is not searched for jobs: {}", pool.name, error.what());
    }
    if (!series) continue;
    spdlog::warn("the record of the state pool is lost; the unfinished repair is in pool '{}'", pool.name);
    pointer.store_series(*series);  // If that fails, another command has stored a pointer.
    return true;
  }
  spdlog::warn(
      "an earlier job has left an unfinished repair, and no readable pool has its state. If that pool still "
      "exists, stop this command and give it in --state-pool, or inodes that the job was moving lose their "
      "attributes");
  return false;
}

}  // namespace nsrebuild::job
