#include "engine/worker/attempt_inputs.h"

#include "engine/range_set.h"
#include "engine/runs/prefetch.h"

namespace nsrebuild::engine {
namespace {

// A larger part of a run is worth its own round.
constexpr uint64_t kMaxPrefetchedRunBytes = 1 << 20;
// The memory of one read's request, result and bookkeeping, which exceeds that of a small run.
constexpr size_t kReadOverheadBytes = 1024;

double estimate_selected_bytes(const RunInfo& run, KeyRange range) {
  const KeyRange overlap{std::max(run.keys.first, range.first), std::min(run.keys.last, range.last)};
  return run.data_bytes * count_keys(overlap) / count_keys(run.keys);
}

void require_keys_in_range(std::string_view dataset, KeyRange keys, KeyRange range) {
  if (keys.first > keys.last || (keys.first >= range.first && keys.last <= range.last)) return;
  throw Error(
      fmt::format("keys {:#x} to {:#x} of dataset '{}' exceed the task's range, and it is not a side input",
                  keys.first, keys.last, dataset));
}

class RangeTable : public Table {
 public:
  RangeTable(std::string_view dataset, KeyRange range, std::unique_ptr<Table> table)
      : dataset_(dataset), range_(range), table_(std::move(table)) {}

  void lookup_keys(std::span<const uint64_t> keys,
                   const std::function<void(uint64_t key, std::string_view payload)>& consume) override {
    if (!keys.empty()) require_keys_in_range(dataset_, {keys.front(), keys.back()}, range_);
    table_->lookup_keys(keys, consume);
  }

 private:
  const std::string dataset_;
  const KeyRange range_;
  const std::unique_ptr<Table> table_;
};

}  // namespace

AttemptInputs::AttemptInputs(const JobContext& context, std::shared_ptr<const StageDescriptor> descriptor,
                             const AttemptOrder& order, uint64_t memory_bytes)
    : context_(context),
      descriptor_(std::move(descriptor)),
      task_ranges_(order.task_ranges),
      cache_(memory_bytes) {
  for (const std::string& encoded : order.task_parameters)
    inputs_.push_back(std::make_shared<TaskInput>(deserialize<TaskInput>(encoded)));
}

void AttemptInputs::start_task_range(size_t index) {
  index_ = index;
  const PrefetchLimits limits{cache_.get_capacity_bytes() / 2, kMaxPrefetchedRunBytes};
  std::vector<RunSelection> selections;
  if (index < prefetched_count_) return;
  const auto max_bytes =
      static_cast<double>(limits.total_bytes) / static_cast<double>(context_.runtime.get_data_scale());
  for (double bytes = 0; prefetched_count_ < inputs_.size() && bytes <= max_bytes / 2; ++prefetched_count_) {
    const KeyRange range = task_ranges_[prefetched_count_].range;
    for (const auto& [dataset, runs] : inputs_[prefetched_count_]->range_runs) {
      double dataset_bytes = 0;
      for (const RunInfo& run : runs) dataset_bytes += estimate_selected_bytes(run, range);
      // The task may seek to only a few keys of a large input.
      if (dataset_bytes > max_bytes) continue;
      selections.push_back({runs, {range}});
      const uint64_t overhead_bytes = runs.size() * kReadOverheadBytes / context_.runtime.get_data_scale();
      bytes += dataset_bytes + static_cast<double>(overhead_bytes);
    }
  }
  prefetch_blocks(context_, selections, limits, cache_);
}

AttemptInputs::DatasetRuns AttemptInputs::find_runs(std::string_view dataset) const {
  const std::shared_ptr<const TaskInput>& input = inputs_[index_];
  if (const auto found = input->range_runs.find(dataset); found != input->range_runs.end())
    return {{input, &found->second}, task_ranges_[index_].range};
  if (const auto found = input->side_runs.find(dataset); found != input->side_runs.end())
    return {{input, &found->second}};
  if (const auto found = descriptor_->datasets.find(dataset); found != descriptor_->datasets.end())
    return {{descriptor_, &found->second}};
  throw Error(
      fmt::format("dataset '{}' is not an input of task function '{}'", dataset, descriptor_->function));
}

std::unique_ptr<Cursor> AttemptInputs::open_cursor(std::string_view dataset, KeyRange range,
                                                   uint64_t memory_bytes, bool is_only_reader) {
  DatasetRuns found = find_runs(dataset);
  require_keys_in_range(dataset, range, found.range);
  return open_run_cursor(context_, std::move(found.runs), range, memory_bytes, &cache_,
                         is_only_reader ? CacheUse::kFindOnly : CacheUse::kAddStoredBlocks);
}

std::unique_ptr<Table> AttemptInputs::open_table(std::string_view dataset, uint64_t memory_bytes,
                                                 std::shared_ptr<BlockCache> shared_cache) {
  DatasetRuns found = find_runs(dataset);
  // One read of a whole broadcast costs less than a round for each lookup.
  if (shared_cache && inputs_[index_]->side_runs.contains(dataset)) {
    const RunSelection selection{*found.runs};
    prefetch_blocks(context_, {&selection, 1}, {.total_bytes = memory_bytes / 4}, *shared_cache);
  }
  return std::make_unique<RangeTable>(
      dataset, found.range,
      open_run_table(context_, std::move(found.runs), memory_bytes, std::move(shared_cache)));
}

}  // namespace nsrebuild::engine
