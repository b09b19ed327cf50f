#include "engine/driver/partition.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "engine/range_set.h"

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kMinFanIn = 2;
constexpr uint64_t kMaxFanIn = 192;
// A task has several cursors. Each needs a decoded block, an index and some readahead per sequence.
constexpr uint64_t kThreadBytesPerSequence = 128 << 10;
constexpr uint64_t kMaxBulkFanIn = 2048;
// A quarter of this is readahead. With less, the reads would cost more than a merge stage.
constexpr uint64_t kThreadBytesPerBulkSequence = 256 << 10;

constexpr double kSequenceCostUs = 300;       // Reading one run's index and first blocks.
constexpr double kTaskCostUs = 2000;          // Starting a task, and writing its runs.
constexpr double kSerialCostPerTaskUs = 200;  // What a task costs the coordinator and the next stage.
constexpr double kSkipCostPerRecordUs = 0.02;
constexpr double kCostPerByteUs = 0.005;

// The keys are cut into this many samples per task. A range of the grid may hold half as many again.
constexpr uint64_t kSamplesPerTask = 4;
constexpr uint64_t kMinSplitTaskCount = 3;

double estimate_run_work_us(const RunInfo& run, double record_cost_us) {
  return static_cast<double>(run.record_count) * record_cost_us + run.data_bytes * kCostPerByteUs;
}

// A key at which the work per key changes, if each run's keys are uniform between its first and its last.
struct DensityStep {
  long double key = 0;
  long double change = 0;
  auto operator<=>(const DensityStep&) const = default;
};

// The few keys of a small run lie inside the range from which they are drawn, by about their mean distance.
std::vector<DensityStep> list_density_steps(const std::vector<RunInfo>& runs, double record_cost_us) {
  KeyRange all_keys{UINT64_MAX, 0};
  for (const RunInfo& run : runs)
    all_keys = {std::min(all_keys.first, run.keys.first), std::max(all_keys.last, run.keys.last)};
  std::vector<DensityStep> steps;
  for (const RunInfo& run : runs) {
    const uint64_t margin = (run.keys.last - run.keys.first) / std::max<uint64_t>(2, run.record_count);
    const KeyRange keys{run.keys.first - std::min(margin, run.keys.first - all_keys.first),
                        run.keys.last + std::min(margin, all_keys.last - run.keys.last)};
    // A minimum length keeps the densities within the precision of their sum.
    const long double length = std::max(count_keys(keys), 0x1p-40 * static_cast<double>(keys.last));
    const long double density = estimate_run_work_us(run, record_cost_us) / length;
    steps.push_back({static_cast<long double>(keys.first), density});
    steps.push_back({keys.first + length, -density});
  }
  std::sort(steps.begin(), steps.end());
  return steps;
}

}  // namespace

Capacity measure_capacity(std::span<const WorkerInfo> workers) {
  const bool has_agents =
      std::any_of(workers.begin(), workers.end(), [](const auto& worker) { return worker.is_agent; });
  Capacity capacity{0, kMaxFanIn, kMaxBulkFanIn};
  for (const WorkerInfo& worker : workers) {
    if (has_agents && !worker.is_agent) continue;
    capacity.thread_count += worker.thread_count;
    capacity.max_fan_in =
        std::clamp(worker.thread_memory_bytes / kThreadBytesPerSequence, kMinFanIn, capacity.max_fan_in);
    capacity.max_bulk_fan_in =
        std::min(capacity.max_bulk_fan_in, worker.thread_memory_bytes / kThreadBytesPerBulkSequence);
  }
  capacity.thread_count = std::max<uint64_t>(capacity.thread_count, 1);
  capacity.grid = std::make_shared<HostGrid>(workers);
  return capacity;
}

std::vector<RunSequence> build_all_sequences(const std::vector<RunInfo>& runs) {
  std::vector<const RunInfo*> pointers;
  pointers.reserve(runs.size());
  for (const RunInfo& run : runs) pointers.push_back(&run);
  return build_sequences(std::move(pointers));
}

uint64_t measure_fan_in(const std::vector<RunInfo>& runs) { return build_all_sequences(runs).size(); }

uint64_t count_records(const std::vector<RunInfo>& runs) {
  uint64_t record_count = 0;
  for (const RunInfo& run : runs) record_count += run.record_count;
  return record_count;
}

uint64_t count_data_bytes(const std::vector<RunInfo>& runs) {
  uint64_t bytes = 0;
  for (const RunInfo& run : runs) bytes += run.data_bytes;
  return bytes;
}

double estimate_work_us(const std::vector<RunInfo>& runs, double record_cost_us) {
  double work_us = 0;
  for (const RunInfo& run : runs) work_us += estimate_run_work_us(run, record_cost_us);
  return work_us;
}

double estimate_join_cost_us(const std::vector<RunInfo>& runs, uint64_t key_count) {
  return std::min(estimate_work_us(runs, kSkipCostPerRecordUs) / static_cast<double>(key_count + 1),
                  kSequenceCostUs * static_cast<double>(measure_fan_in(runs)));
}

uint64_t choose_task_count(double work_us, uint64_t fan_in, const Capacity& capacity, uint64_t group_count) {
  const double task_cost_us = kTaskCostUs + kSequenceCostUs * static_cast<double>(fan_in);
  const double task_count = std::min(
      work_us / task_cost_us, std::sqrt(work_us / kSerialCostPerTaskUs / static_cast<double>(group_count)));
  return std::max<uint64_t>(1,
                            std::min(capacity.thread_count / group_count, static_cast<uint64_t>(task_count)));
}

std::vector<KeyRange> cut_key_space(const std::vector<RunInfo>& runs, double record_cost_us,
                                    uint64_t range_count) {
  std::vector<KeyRange> ranges(1);
  if (range_count == 1) return ranges;
  const long double range_work_us = estimate_work_us(runs, record_cost_us) / static_cast<double>(range_count);
  const std::vector<DensityStep> steps = list_density_steps(runs, record_cost_us);
  long double density = 0;
  long double work_us = 0;
  uint64_t cut_index = 1;
  for (size_t index = 0; index + 1 < steps.size(); ++index) {
    density += steps[index].change;
    const long double end_work_us = work_us + density * (steps[index + 1].key - steps[index].key);
    for (; cut_index < range_count && range_work_us * cut_index < end_work_us; ++cut_index) {
      const long double key = steps[index].key + (range_work_us * cut_index - work_us) / density;
      if (!(key >= ranges.back().first + 1.0L && key <= UINT64_MAX)) continue;
      ranges.back().last = static_cast<uint64_t>(key) - 1;
      ranges.push_back({static_cast<uint64_t>(key), UINT64_MAX});
    }
    work_us = end_work_us;
  }
  return ranges;
}

bool is_work_even(const std::vector<RunInfo>& runs, double record_cost_us,
                  const std::vector<TaskSpec>& tasks) {
  const uint64_t sample_count = kSamplesPerTask * tasks.size();
  const std::vector<KeyRange> samples = cut_key_space(runs, record_cost_us, sample_count);
  auto sample = samples.begin();
  return samples.size() > sample_count / 2 && absl::c_all_of(tasks, [&](const TaskSpec& task) {
           const auto begin = sample;
           while (sample != samples.end() && sample->last <= task.range.last) ++sample;
           const double expected_count = count_keys(task.range) * 0x1p-64 * static_cast<double>(sample_count);
           return static_cast<double>(sample - begin) <= std::ceil(1.5 * expected_count);
         });
}

std::vector<TaskSpec> plan_tasks(const std::vector<RunInfo>& runs, double record_cost_us, uint64_t task_count,
                                 const HostGrid& grid) {
  if (std::getenv(kSplitStagesVariable) != nullptr) task_count = std::max(task_count, kMinSplitTaskCount);
  const bool prefers_hosts = grid.count_hosts() > 1 && task_count > 1;
  std::vector<TaskSpec> tasks;
  if (prefers_hosts) {
    tasks = grid.partition_keys(task_count);
    if (is_work_even(runs, record_cost_us, tasks)) return tasks;
    task_count = std::exchange(tasks, {}).size();
  }
  const std::vector<KeyRange> ranges = cut_key_space(runs, record_cost_us, task_count);
  for (const KeyRange range : ranges) {
    const double position = (static_cast<double>(tasks.size()) + 0.5) / static_cast<double>(ranges.size());
    tasks.push_back({.range = range, .preferred_host = prefers_hosts ? grid.get_key_host(position) : ""});
  }
  return tasks;
}

RunIndex::RunIndex(std::vector<RunInfo> runs)
    : runs_(std::move(runs)), sequences_(build_all_sequences(runs_)) {}

std::vector<RunInfo> RunIndex::select_runs(KeyRange range) const {
  std::vector<RunInfo> selected;
  for (const RunSequence& sequence : sequences_) {
    for (auto run = absl::c_partition_point(
             sequence, [&](const RunInfo* other) { return other->keys.last < range.first; });
         run != sequence.end() && (*run)->keys.first <= range.last; ++run) {
      const std::span<const BlockInfo> blocks = select_blocks((*run)->blocks, range);
      if (blocks.empty() && !(*run)->has_stored_index()) continue;
      selected.emplace_back(**run).blocks.assign(blocks.begin(), blocks.end());
    }
  }
  return selected;
}

}  // namespace nsrebuild::engine
