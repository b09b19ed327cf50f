#include "planner/damaged_ranges.h"

#include "engine/groups.h"
#include "engine/range_set.h"
#include "store/placement.h"

namespace nsrebuild::planner {
namespace {

using PoolRanges = std::map<int64_t, engine::RangeSet>;

void add_gaps(const rules::PoolGaps& gaps, PoolRanges& ranges) {
  for (const auto& [pool, pool_gaps] : gaps) {
    for (const auto& [first, last] : pool_gaps) ranges[pool].add_range({first, last});
  }
}

rules::PoolGaps make_gaps(const PoolRanges& ranges) {
  rules::PoolGaps gaps;
  for (const auto& [pool, range_set] : ranges) {
    for (const engine::KeyRange range : range_set.get_ranges()) gaps[pool][range.first] = range.last;
  }
  return gaps;
}

}  // namespace

rules::PoolGaps read_pool_gaps(engine::DatasetReader& reader) {
  PoolRanges ranges;
  engine::GroupReader(reader, rules::kPoolGapsDataset, {}).read_group(0, [&](const rules::PoolGaps& gaps) {
    add_gaps(gaps, ranges);
  });
  return make_gaps(ranges);
}

void store_damaged_ranges(engine::Coordinator& coordinator, const StageParameters& parameters) {
  PoolRanges ranges;
  add_gaps(parameters.pool_gaps, ranges);
  for (const auto& [pool, pg_indexes] : parameters.damaged_pgs) {
    for (const uint32_t pg_index : pg_indexes) {
      const store::HashRange range =
          store::compute_pg_range(pg_index, parameters.pool_occupancies.at(pool).pg_count);
      ranges[pool].add_range({range.first, range.last});
    }
  }
  coordinator.set_value(kDamagedRangesValue, serialize(make_gaps(ranges)));
}

}  // namespace nsrebuild::planner
