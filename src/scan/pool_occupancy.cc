#include "scan/pool_occupancy.h"

#include <fmt/format.h>

#include "scan/pool_walker.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

std::string format_object_counter(store::PoolId pool) { return fmt::format("pool_objects/{}", pool); }

// The length of the empty range that starts at `position`. The names of one pool sort by position.
std::string format_empty_range_counter(store::PoolId pool, uint64_t position) {
  return fmt::format("empty_range/{}/{:08x}", pool, position);
}

}  // namespace

void count_occupancy(engine::TaskContext& context, store::PoolId pool, engine::KeyRange range,
                     uint64_t object_count) {
  if (object_count > 0) return context.add_counter(format_object_counter(pool), object_count);
  context.add_counter(format_empty_range_counter(pool, range.first), range.last + 1 - range.first);
}

merge::PoolOccupancies summarize_occupancy(const std::vector<engine::TaskSpec>& pool_tasks,
                                           const engine::StageResult& result) {
  const std::map<std::string, uint64_t>& counters = result.counters;
  merge::PoolOccupancies occupancies;
  for (const engine::TaskSpec& spec : pool_tasks) {
    const auto task = deserialize<PoolTask>(spec.parameters);
    if (task.is_metadata_pool) continue;
    merge::PoolOccupancy& occupancy = occupancies[task.pool];
    ++occupancy.pg_count;
    uint64_t empty_length = 0;
    const auto end = counters.upper_bound(format_empty_range_counter(task.pool, spec.range.last));
    for (auto counter = counters.lower_bound(format_empty_range_counter(task.pool, spec.range.first));
         counter != end; ++counter) {
      empty_length += counter->second;
    }
    if (empty_length > spec.range.last - spec.range.first)
      occupancy.empty_pgs.push_back(store::reverse_bits(spec.range.first));
  }
  for (auto& [pool, occupancy] : occupancies) {
    const auto counter = counters.find(format_object_counter(pool));
    if (counter != counters.end()) occupancy.object_count = counter->second;
    std::sort(occupancy.empty_pgs.begin(), occupancy.empty_pgs.end());
  }
  return occupancies;
}

}  // namespace nsrebuild::scan
