#include "engine/driver/merge_plan.h"

#include <absl/algorithm/container.h>
#include <xxhash.h>

#include <bit>
#include <cmath>

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kLookupFanIn = 4;
constexpr uint64_t kMinBulkSliceBytes = 256 << 10;  // What one task reads of one sequence.
// Merging this much more costs a host about as much as the reads of a merge task do.
constexpr uint64_t kSmallBytesPerHost = 256 << 10;
// On many hosts, a merge stage takes as long as this many remote reads by each host.
constexpr double kStageCostReads = 96;
constexpr double kServedReadCostUs = 650;  // What a read costs the host of its OSD.

// More would queue at the hub's OSD for longer than a merge in all columns takes.
constexpr uint64_t kMaxReadersPerHub = 128;
// A host gets a second task of one merge only if each has this much work.
constexpr double kMinTaskUs = 500'000;
constexpr double kStageCostUs = 10'000;
constexpr double kTableSequenceCostUs = 300;
constexpr double kBlockLookupCostUs = 10;
constexpr double kMergeCostPerRecordUs = 0.2;

// A task's parameters.
struct MergeTask {
  std::string dataset;
  uint64_t group_index = 0;
  NSREBUILD_FIELDS(dataset, group_index)
};

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

double count_readers_per_host(const MergeRequest& request, const Capacity& capacity) {
  if (!capacity.has_many_hosts()) return 1;
  return std::max(
      1.0, static_cast<double>(request.reader_count) / static_cast<double>(capacity.grid->count_hosts()));
}

uint64_t count_min_groups(uint64_t fan_in, const Capacity& capacity) {
  return divide_rounding_up(fan_in, std::max(capacity.max_fan_in, capacity.max_bulk_fan_in));
}

// With sqrt(n) groups, a merge task and a task of the next stage both read sqrt(n) sequences.
uint64_t choose_group_count(const MergeRequest& request, uint64_t fan_in, const Capacity& capacity) {
  const auto balanced_count = static_cast<uint64_t>(
      std::sqrt(static_cast<double>(fan_in) / count_readers_per_host(request, capacity)));
  return std::max(
      {uint64_t{1}, count_min_groups(fan_in, capacity), std::min(balanced_count, request.max_fan_in / 4)});
}

bool does_merge_save_time(const MergeRequest& request, uint64_t fan_in, const Capacity& capacity) {
  if (!capacity.has_many_hosts() || fan_in <= kLookupFanIn) return false;
  const uint64_t group_count = choose_group_count(request, fan_in, capacity);
  return static_cast<double>(fan_in - group_count) * count_readers_per_host(request, capacity) >
         kStageCostReads + static_cast<double>(fan_in) / static_cast<double>(group_count);
}

// Takes the sources in the order of their bytes per sequence, until the others have half of `max_fan_in` and
// are too large to add.
std::vector<const Stage*> select_widest_sources(std::string_view dataset,
                                                std::span<const Stage* const> sources, uint64_t max_fan_in,
                                                const Capacity& capacity) {
  struct Source {
    const Stage* stage = nullptr;
    uint64_t fan_in = 0;
    uint64_t bytes = 0;
  };
  std::vector<Source> candidates;
  uint64_t remaining_fan_in = 0;
  for (const Stage* stage : sources) {
    const std::vector<RunInfo>& runs = stage->runs.find(dataset)->second;
    candidates.push_back({stage, measure_fan_in(runs), count_data_bytes(runs) * capacity.data_scale});
    remaining_fan_in += candidates.back().fan_in;
  }
  std::ranges::stable_sort(candidates, {}, [](const Source& source) { return source.bytes / source.fan_in; });
  std::vector<const Stage*> selected;
  uint64_t cheap_bytes = kSmallBytesPerHost * capacity.grid->count_hosts();
  for (const Source& source : candidates) {
    if (remaining_fan_in <= max_fan_in / 2 && (source.fan_in == 1 || source.bytes > cheap_bytes)) continue;
    selected.push_back(source.stage);
    remaining_fan_in -= source.fan_in;
    cheap_bytes += source.bytes;
  }
  return selected;
}

std::vector<std::vector<RunInfo>> split_by_row(std::vector<RunInfo> runs,
                                               const std::vector<MergedRow>& rows) {
  std::vector<std::vector<RunInfo>> row_runs(rows.size());
  for (RunInfo& run : runs) {
    const auto next_row = std::ranges::upper_bound(rows, run.origin, {}, &MergedRow::first_origin);
    row_runs[next_row - rows.begin() - 1].push_back(std::move(run));
  }
  return row_runs;
}

// Returns the groups of all rows, in the order of the rows.
std::vector<std::vector<RunInfo>> split_by_group(std::vector<RunInfo> runs,
                                                 const std::vector<MergedRow>& rows) {
  const std::vector<std::vector<RunInfo>> row_runs = split_by_row(std::move(runs), rows);
  std::vector<std::vector<RunInfo>> groups;
  for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const size_t group_count = rows[row_index].group_count;
    if (group_count == 0) continue;
    groups.resize(groups.size() + group_count);
    const std::vector<RunSequence> sequences = build_all_sequences(row_runs[row_index]);
    for (size_t index = 0; index < sequences.size(); ++index) {
      for (const RunInfo* run : sequences[index])
        groups[groups.size() - 1 - index % group_count].push_back(*run);
    }
  }
  return groups;
}

// Each of the returned rows is `row_stride` rows of the grid.
std::vector<MergedRow> plan_rows(const std::vector<RunInfo>& runs, uint64_t group_count, size_t row_stride,
                                 const Capacity& capacity) {
  std::vector<MergedRow> rows;
  for (size_t index = 0; index < capacity.grid->count_rows(); index += row_stride)
    rows.push_back({capacity.grid->get_first_origin(index)});
  const std::vector<std::vector<RunInfo>> row_runs = split_by_row(runs, rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint64_t fan_in = measure_fan_in(row_runs[index]);
    rows[index].group_count =
        std::max(count_min_groups(fan_in, capacity), std::min(fan_in, group_count / rows.size()));
  }
  return rows;
}

uint64_t count_groups(const std::vector<MergedRow>& rows) {
  uint64_t group_count = 0;
  for (const MergedRow& row : rows) group_count += row.group_count;
  return group_count;
}

// The output of a task is read by its share of the readers, so many readers need many tasks even for little
// data.
uint64_t count_tasks_per_group(const MergeRequest& request, const std::vector<RunInfo>& runs, uint64_t fan_in,
                               uint64_t group_count, const Capacity& capacity) {
  double work_us =
      estimate_work_us(runs, 1) * static_cast<double>(capacity.data_scale) / static_cast<double>(group_count);
  if (!capacity.has_many_hosts())
    return choose_task_count(work_us, fan_in / group_count, capacity, group_count);
  work_us += kServedReadCostUs * static_cast<double>(request.reader_count);
  const uint64_t task_count = choose_task_count(work_us, fan_in / group_count, capacity, group_count);
  // Only these counts occur, so that a reader's peers are the same in each shuffle. More than one task per
  // host means more reads of each run, and pays only for much work.
  const uint64_t column_count = capacity.grid->count_columns();
  if (task_count * 2 >= column_count || request.reader_count > kMaxReadersPerHub * HostGrid::kHubColumnCount)
    return column_count * std::clamp<uint64_t>(work_us / kMinTaskUs / column_count, 1,
                                               std::max<uint64_t>(1, task_count / column_count));
  return task_count == 1 ? 1 : HostGrid::kHubColumnCount;
}

// Returns the parts of the key space, unless the keys are skewed.
std::vector<TaskSpec> cut_merged_keys(const std::vector<RunInfo>& runs, uint64_t task_count,
                                      const Capacity& capacity) {
  std::vector<TaskSpec> tasks;
  for (uint64_t index = 0; index < task_count; ++index)
    tasks.push_back(
        {.range = {get_first_part_key(index, task_count), get_first_part_key(index + 1, task_count) - 1}});
  if (capacity.has_many_hosts() && is_work_even(runs, 1, tasks)) return tasks;
  tasks.clear();
  for (const KeyRange range : cut_key_space(runs, 1, task_count)) tasks.push_back({.range = range});
  return tasks;
}

}  // namespace

uint64_t choose_bulk_input_fan_in(const std::vector<RunInfo>& runs, const Capacity& capacity) {
  const uint64_t bytes = count_data_bytes(runs) * capacity.data_scale;
  return std::max(capacity.max_fan_in,
                  std::min(capacity.max_bulk_fan_in, bytes / capacity.thread_count / kMinBulkSliceBytes));
}

uint64_t choose_side_input_fan_in(std::string_view dataset, std::span<const Stage* const> sources,
                                  uint64_t task_count, uint64_t key_count, const Capacity& capacity) {
  const uint64_t lookup_fan_in = std::min(kLookupFanIn, capacity.max_fan_in);
  const std::vector<RunInfo> runs =
      list_source_runs(dataset, select_widest_sources(dataset, sources, lookup_fan_in, capacity));
  const auto data_scale = static_cast<double>(capacity.data_scale);
  const double merge_cost_us = kStageCostUs * static_cast<double>(task_count) +
                               estimate_work_us(runs, kMergeCostPerRecordUs) * data_scale;
  const double cost_per_sequence_us = kTableSequenceCostUs * static_cast<double>(task_count) +
                                      kBlockLookupCostUs * static_cast<double>(key_count) * data_scale;
  const bool is_merge_cheaper =
      cost_per_sequence_us * static_cast<double>(measure_fan_in(runs)) > 2 * merge_cost_us;
  return is_merge_cheaper ? lookup_fan_in : capacity.max_fan_in;
}

std::vector<const Stage*> select_merged_sources(const MergeRequest& request,
                                                std::span<const Stage* const> sources,
                                                const Capacity& capacity) {
  const uint64_t fan_in = measure_fan_in(list_source_runs(request.dataset, sources));
  const bool is_required = fan_in > request.max_fan_in;
  if (!is_required && !does_merge_save_time(request, fan_in, capacity)) return {};
  std::vector<const Stage*> selected =
      select_widest_sources(request.dataset, sources, std::min(fan_in, request.max_fan_in), capacity);
  if (is_required) return selected;
  // A sealed run may be damaged for good, and only the stage's own tasks can tell whether that matters.
  if (absl::c_any_of(selected, std::mem_fn(&Stage::is_sealed)) ||
      !does_merge_save_time(request, measure_fan_in(list_source_runs(request.dataset, selected)), capacity)) {
    return {};
  }
  // A second merge has few groups, and so few tasks: much data would take them longer than the saved reads.
  if (absl::c_all_of(selected, std::mem_fn(&Stage::is_merge)) &&
      !is_early_merge_cheap(request.dataset, selected, capacity)) {
    return {};
  }
  return selected;
}

bool is_early_merge_cheap(std::string_view dataset, std::span<const Stage* const> sources,
                          const Capacity& capacity) {
  return capacity.has_many_hosts() &&
         count_data_bytes(list_source_runs(dataset, sources)) * capacity.data_scale <=
             kSmallBytesPerHost * capacity.grid->count_hosts();
}

void add_merged_dataset(const MergeRequest& request, std::span<const Stage* const> sources,
                        const Capacity& capacity, StageStarted& merge) {
  const HostGrid& grid = *capacity.grid;
  const std::vector<RunInfo> runs = list_source_runs(request.dataset, sources);
  const uint64_t fan_in = measure_fan_in(runs);
  const uint64_t group_count = choose_group_count(request, fan_in, capacity);
  size_t row_stride = std::bit_floor(std::max<uint64_t>(1, grid.count_rows() * 3 / 2 / group_count));
  std::vector<MergedRow> rows = plan_rows(runs, group_count, row_stride, capacity);
  // Rows that share the sequences, or that hold very unequal numbers of them, are no use.
  if (count_groups(rows) >= fan_in || count_groups(rows) < divide_rounding_up(group_count, 3))
    rows = plan_rows(runs, group_count, row_stride = grid.count_rows(), capacity);

  const uint64_t task_count = count_tasks_per_group(request, runs, fan_in, count_groups(rows), capacity);
  const std::vector<TaskSpec> parts = cut_merged_keys(runs, task_count, capacity);
  uint64_t group_index = 0;
  for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const size_t first_row = row_index * row_stride;
    const size_t row_count = std::min(row_stride, grid.count_rows() - first_row);
    const uint64_t row_group_count = rows[row_index].group_count;
    for (uint64_t row_group_index = 0; row_group_index < row_group_count; ++row_group_index, ++group_index) {
      for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
        const size_t ordinal = part_index * row_group_count + row_group_index;
        const std::string& host =
            grid.get_merging_host(first_row + ordinal % row_count, ordinal, parts.size() * row_group_count);
        merge.tasks.push_back({.parameters = serialize(MergeTask{request.dataset, group_index}),
                               .range = parts[part_index].range,
                               .preferred_host = grid.count_hosts() > 1 ? host : "",
                               .description = fmt::format("merge of {}", request.dataset)});
      }
    }
  }
  MergedDataset& merged = merge.merged_datasets.emplace_back(MergedDataset{
      .name = request.dataset, .run_digest = compute_run_digest(runs), .rows = std::move(rows)});
  for (const Stage* source : sources) merged.source_indexes.push_back(source->index);
}

MergeInputs::MergeInputs(const Catalog& catalog, const std::vector<MergedDataset>& datasets) {
  uint64_t digest = 0;
  for (const MergedDataset& merged : datasets) {
    std::vector<RunInfo> runs = list_source_runs(merged.name, catalog.list_sources(merged));
    const uint64_t run_digest = compute_run_digest(runs);
    digest = XXH3_64bits_withSeed(&run_digest, sizeof(run_digest), digest);
    for (std::vector<RunInfo>& group : split_by_group(std::move(runs), merged.rows)) {
      const uint64_t group_digest = compute_run_digest(group);
      digest = XXH3_64bits_withSeed(&group_digest, sizeof(group_digest), digest);
      groups_[merged.name].emplace_back(std::move(group));
    }
  }
  stage_name_ = fmt::format("merge.{}.{:016x}", datasets.front().name, digest);
}

TaskInput MergeInputs::select_input(const TaskSpec& task, KeyRange range) const {
  const auto [dataset, group_index] = deserialize<MergeTask>(task.parameters);
  return {dataset, {{dataset, groups_.at(dataset).at(group_index).select_runs(range)}}};
}

}  // namespace nsrebuild::engine
