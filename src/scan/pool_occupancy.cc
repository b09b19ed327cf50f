#include "scan/pool_occupancy.h"

#include <fmt/format.h>

#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

std::string format_object_counter(store::PoolId pool) { return fmt::format("pool_objects/{}", pool); }

std::string format_pg_count_maximum(store::PoolId pool) { return fmt::format("pool_pgs/{}", pool); }

// The length of the empty range that starts at `position`. The names of one pool sort by position.
std::string format_empty_range_counter(store::PoolId pool, uint64_t position) {
  return fmt::format("empty_range/{}/{:08x}", pool, position);
}

}  // namespace

void count_occupancy(engine::TaskContext& context, const PoolTask& task, engine::KeyRange range,
                     uint64_t object_count) {
  context.raise_maximum(format_pg_count_maximum(task.pool), task.pg_count);
  if (object_count > 0) return context.add_counter(format_object_counter(task.pool), object_count);
  context.add_counter(format_empty_range_counter(task.pool, range.first), range.last + 1 - range.first);
}

merge::PoolOccupancies summarize_occupancy(const std::vector<store::PoolId>& data_pools,
                                           const engine::StageResult& result) {
  const std::map<std::string, uint64_t>& counters = result.counters;
  merge::PoolOccupancies occupancies;
  for (const store::PoolId pool : data_pools) {
    merge::PoolOccupancy& occupancy = occupancies[pool];
    occupancy.pg_count = result.maxima.at(format_pg_count_maximum(pool));
    if (const auto counter = counters.find(format_object_counter(pool)); counter != counters.end())
      occupancy.object_count = counter->second;
    for (uint32_t pg_index = 0; pg_index < occupancy.pg_count; ++pg_index) {
      const store::HashRange range = store::compute_pg_range(pg_index, occupancy.pg_count);
      uint64_t empty_length = 0;
      const auto end = counters.upper_bound(format_empty_range_counter(pool, range.last));
      for (auto counter = counters.lower_bound(format_empty_range_counter(pool, range.first)); counter != end;
           ++counter) {
        empty_length += counter->second;
      }
      if (empty_length > range.last - range.first) occupancy.empty_pgs.push_back(pg_index);
    }
  }
  return occupancies;
}

}  // namespace nsrebuild::scan
