#include "scan/pool_occupancy.h"

#include <fmt/format.h>

#include "engine/range_set.h"
#include "scan/manifest.h"
#include "scan/scan.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

std::string format_object_counter(store::PoolId pool) { return fmt::format("pool_objects/{}", pool); }

std::string format_pg_count_maximum(store::PoolId pool) { return fmt::format("pool_pgs/{}", pool); }

// The length of the empty range that starts at `position`. The names of one pool sort by position.
std::string format_empty_range_counter(store::PoolId pool, uint64_t position) {
  return fmt::format("empty_range/{}/{:08x}", pool, position);
}

constexpr uint64_t kPositionCount = uint64_t{1} << 32;
constexpr char kGapStageName[] = "scan_gaps";
// The scan's gaps consist of whole slices. A PG that was shorter than one needs the stage kGapStageName.
constexpr uint64_t kSlicesPerPg = 32;

uint64_t compute_slice_length(uint64_t pg_count) {
  return std::max<uint64_t>(kPositionCount / std::bit_ceil(pg_count) / kSlicesPerPg, 1);
}

std::string format_file_object_counter(store::PoolId pool) { return fmt::format("file_objects/{}", pool); }

// With a position in hexadecimal after it: the length of the range without file objects that starts there.
std::string format_gap_counter_prefix(store::PoolId pool) { return fmt::format("gap/{}/", pool); }

void remove_occupied_slices(engine::RangeSet& gaps, store::PoolId pool, std::string_view manifest,
                            uint64_t slice_length) {
  for (const ManifestEntry& entry : decode_manifest(pool, manifest)) {
    const uint64_t position = store::compute_position(entry.object.rados_namespace, entry.object.name);
    gaps.remove_range({position & ~(slice_length - 1), position | (slice_length - 1)});
  }
}

void count_gap(engine::TaskContext& context, store::PoolId pool, engine::KeyRange gap) {
  context.add_counter(fmt::format("{}{:08x}", format_gap_counter_prefix(pool), gap.first),
                      gap.last + 1 - gap.first);
}

// Counts the aligned ranges of one length that have no object in the manifests. Its keys are positions.
void run_gap_task(engine::TaskContext& context) {
  const auto [pool, length] = deserialize<std::pair<store::PoolId, uint64_t>>(context.get_stage_parameters());
  const engine::KeyRange range = context.get_range();
  engine::RangeSet gaps;
  gaps.add_range(range);
  const auto cursor = context.open_cursor(
      kManifestDataset, {get_manifest_key(pool, range.first), get_manifest_key(pool, UINT32_MAX)});
  for (; cursor->is_valid(); cursor->advance()) {
    remove_occupied_slices(gaps, pool, cursor->get_payload(), length);
    if (cursor->get_key() >= get_manifest_key(pool, range.last)) break;
  }
  for (const engine::KeyRange gap : gaps.get_ranges()) count_gap(context, pool, gap);
}

engine::StageResult run_gap_stage(engine::StageRunner& runner, store::PoolId pool, uint64_t gap_length,
                                  uint64_t slice_length) {
  engine::StageSpec stage{.name = fmt::format("{}.{}", kGapStageName, pool),
                          .function = kGapStageName,
                          .progress_label = "scan",
                          .parameters = serialize(std::pair(pool, gap_length)),
                          .side_inputs = {kManifestDataset}};
  const uint64_t task_length = slice_length * kSlicesPerPg;
  for (uint64_t first = 0; first < kPositionCount; first += task_length) {
    stage.tasks.push_back({.range = {first, first + task_length - 1},
                           .description = fmt::format("positions from {:08x} of pool {}", first, pool)});
  }
  return runner.run_stage(stage);
}

// Adds the aligned ranges of at least `min_length` positions that the counters of `result` show as empty.
void add_gaps(rules::PoolGaps& gaps, store::PoolId pool, const engine::StageResult& result,
              uint64_t min_length) {
  engine::RangeSet ranges;
  const std::string prefix = format_gap_counter_prefix(pool);
  for (auto counter = result.counters.lower_bound(prefix);
       counter != result.counters.end() && counter->first.starts_with(prefix); ++counter) {
    const uint64_t first = std::stoull(counter->first.substr(prefix.size()), nullptr, 16);
    ranges.add_range({first, first + counter->second - 1});
  }
  for (const engine::KeyRange range : ranges.get_ranges()) {
    // At any pg_num, the length of a PG is a power of two, and divides its first position.
    for (uint64_t first = range.first, length = 0; first <= range.last; first += length) {
      length = uint64_t{1} << std::countr_zero(first | std::bit_floor(range.last + 1 - first));
      if (length >= min_length) gaps[pool][first] = first + length - 1;
    }
  }
}

}  // namespace

void count_occupancy(engine::TaskContext& context, const PoolTask& task, engine::KeyRange range,
                     uint64_t object_count) {
  context.raise_maximum(format_pg_count_maximum(task.pool), task.pg_count);
  if (object_count > 0) return context.add_counter(format_object_counter(task.pool), object_count);
  context.add_counter(format_empty_range_counter(task.pool, range.first), range.last + 1 - range.first);
}

rules::PoolOccupancies summarize_occupancy(const std::vector<store::PoolId>& data_pools,
                                           const engine::StageResult& result) {
  const std::map<std::string, uint64_t>& counters = result.counters;
  rules::PoolOccupancies occupancies;
  for (const store::PoolId pool : data_pools) {
    rules::PoolOccupancy& occupancy = occupancies[pool];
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

void count_file_objects(engine::TaskContext& context, const ObjectCounts& counts) {
  uint64_t count = 0;
  for (const Category category : {Category::kDataWithBacktrace, Category::kDataWithCorruptBacktrace,
                                  Category::kDataWithoutBacktrace, Category::kDataBeyondFirstObject}) {
    count += counts.by_category[static_cast<size_t>(category)];
  }
  if (count == 0) return;
  context.add_counter(format_file_object_counter(deserialize<PoolTask>(context.get_task_parameters()).pool),
                      count);
}

void count_gaps(engine::TaskContext& context, const PoolTask& task, engine::KeyRange range,
                std::string_view manifest) {
  const uint64_t slice_length = compute_slice_length(task.pg_count);
  // Nearly every batch of a large PG lies within one slice, and needs no hashing.
  if (!manifest.empty() && (range.first | (slice_length - 1)) >= range.last) return;
  engine::RangeSet gaps;
  gaps.add_range(range);
  remove_occupied_slices(gaps, task.pool, manifest, slice_length);
  for (const engine::KeyRange gap : gaps.get_ranges()) count_gap(context, task.pool, gap);
}

void register_gap_task(engine::TaskRegistry& registry) { registry[kGapStageName] = run_gap_task; }

rules::PoolGaps find_pool_gaps(engine::StageRunner& runner, store::Cluster& cluster,
                               const evidence::Settings& settings, const engine::StageResult& result) {
  rules::PoolGaps gaps;
  for (const store::PoolId pool : settings.data_pools) {
    const auto object_count = result.counters.find(format_file_object_counter(pool));
    if (object_count == result.counters.end() || !rules::expects_no_empty_pg(object_count->second, 1))
      continue;
    uint64_t min_length = kPositionCount;
    while (min_length > 1 &&
           rules::expects_no_empty_pg(object_count->second, 2 * kPositionCount / min_length))
      min_length /= 2;
    const uint64_t slice_length = compute_slice_length(result.maxima.at(format_pg_count_maximum(pool)));
    if (min_length < slice_length && cluster.get_pool(pool).has_merged_pgs) {
      add_gaps(gaps, pool, run_gap_stage(runner, pool, min_length, slice_length), min_length);
    } else {
      add_gaps(gaps, pool, result, std::max(min_length, slice_length));
    }
  }
  return gaps;
}

}  // namespace nsrebuild::scan
