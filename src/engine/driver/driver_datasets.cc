// The methods of DriverRun that bring datasets to their readers: merges, broadcasts and each task's runs.
#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "engine/driver/driver_run.h"
#include "engine/runs/run_reader.h"

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kReaderMemoryBytes = 16 << 20;
// A stage with less work runs in the coordinator's process.
constexpr double kTinyStageUs = 20'000;

bool is_subset(const std::vector<const Stage*>& stages, const std::vector<const Stage*>& all_stages) {
  return absl::c_all_of(stages, [&](const Stage* stage) { return absl::c_linear_search(all_stages, stage); });
}

// Such a side input gets few lookups outside a task's range, so it is not worth a broadcast.
bool is_read_by_range(const StageSpec& spec, const std::string& dataset) {
  return absl::c_linear_search(spec.inputs, dataset) || absl::c_linear_search(spec.joined_inputs, dataset);
}

bool is_broadcast_input(const StageSpec& spec, const std::string& dataset, const std::vector<RunInfo>& runs,
                        uint64_t task_count, const Capacity& capacity) {
  return !is_read_by_range(spec, dataset) && should_broadcast(runs, task_count, capacity);
}

}  // namespace

Capacity DriverRun::wait_for_workers() {
  wait_until([this] { return term_.channel.is_discovery_complete(); });
  Capacity capacity = measure_capacity(term_.channel.list_live_workers());
  capacity.data_scale = get_data_scale();
  if (shuffle_->grid && shuffle_->grid->is_similar(*capacity.grid)) capacity.grid = shuffle_->grid;
  shuffle_->grid = capacity.grid;
  capacity.thread_count = capacity.grid->count_threads();
  return capacity;
}

std::vector<const Stage*> DriverRun::resolve_sources(std::string_view dataset) const {
  return catalog_.resolve_sources(dataset, visible_stages_);
}

std::vector<RunInfo> DriverRun::resolve_runs(std::span<const std::string> datasets) const {
  std::vector<RunInfo> runs;
  for (const std::string& dataset : datasets)
    absl::c_move(catalog_.resolve_runs(dataset, visible_stages_), std::back_inserter(runs));
  return runs;
}

void DriverRun::merge_datasets(const std::vector<MergeRequest>& requests) {
  while (true) {
    const Capacity capacity = wait_for_workers();
    StageStarted merge{.uses_grid = true};
    for (const MergeRequest& request : requests) {
      const auto sources = select_merged_sources(request, resolve_sources(request.dataset), capacity);
      if (!sources.empty() && !merge.find_merged_dataset(request.dataset))
        add_merged_dataset(request, sources, capacity, merge);
    }
    if (merge.merged_datasets.empty()) return;
    if (absl::c_any_of(merge.merged_datasets,
                       [&](const MergedDataset& merged) { return finish_earlier_merge(merged.name); })) {
      continue;
    }
    add_early_merges(capacity, merge);
    const MergeInputs inputs(catalog_, merge.merged_datasets);
    merge.name = inputs.get_stage_name();
    run_merge(start_stage(std::move(merge)), inputs);
  }
}

void DriverRun::add_early_merges(const Capacity& capacity, StageStarted& merge) const {
  std::set<std::string> datasets;
  for (const MergedDataset& merged : merge.merged_datasets) {
    for (const Stage* source : catalog_.list_sources(merged)) {
      // The other datasets of a sealed stage may have been deleted.
      if (source->is_sealed || source->is_merge()) continue;
      for (const auto& [dataset, runs] : source->runs) datasets.insert(dataset);
    }
  }
  for (const std::string& dataset : datasets) {
    const auto has_dataset = [&](uint64_t index) {
      return catalog_.get_stages()[index].definition.find_merged_dataset(dataset) != nullptr;
    };
    if (merge.find_merged_dataset(dataset) || absl::c_any_of(shuffle_->running_merges, has_dataset)) continue;
    // Its readers are unknown, and a small dataset rarely has one on every host.
    const MergeRequest request{dataset, capacity.max_fan_in, capacity.grid->count_hosts() / 2};
    const auto sources = select_merged_sources(request, resolve_sources(dataset), capacity);
    if (!sources.empty() && absl::c_none_of(sources, std::mem_fn(&Stage::is_sealed)) &&
        is_early_merge_cheap(dataset, sources, capacity)) {
      add_merged_dataset(request, sources, capacity, merge);
    }
  }
}

bool DriverRun::finish_earlier_merge(std::string_view dataset) {
  const std::vector<const Stage*> sources = resolve_sources(dataset);
  for (const Stage& stage : catalog_.get_stages()) {
    const MergedDataset* merged = stage.definition.find_merged_dataset(dataset);
    if (stage.is_complete() || merged == nullptr || merged->rows.empty() ||
        !is_subset(catalog_.list_sources(*merged), sources)) {
      continue;
    }
    if (shuffle_->running_merges.contains(stage.index)) {
      wait_until([&] { return !shuffle_->running_merges.contains(stage.index); });
      return true;
    }
    if (const MergeInputs inputs(catalog_, stage.definition.merged_datasets);
        inputs.get_stage_name() == stage.definition.name) {
      run_merge(stage, inputs);
      return true;
    }
  }
  return false;
}

void DriverRun::run_merge(const Stage& merge, const MergeInputs& inputs) {
  shuffle_->running_merges.insert(merge.index);
  const absl::Cleanup release_merge = [&] {
    shuffle_->running_merges.erase(merge.index);
    executor_.notify_waiters();
  };
  execute_stage(merge, {.function = std::string(kMergeFunction)},
                {.get_task_parameters = [&](const TaskRange& task_range) {
                  return serialize(
                      inputs.select_input(merge.definition.tasks[task_range.task_index], task_range.range));
                }});
}

DriverRun::StageWork DriverRun::estimate_work(const StageSpec& spec, const Capacity& capacity) const {
  StageWork work{.runs = resolve_runs(spec.inputs),
                 .record_cost_us = static_cast<double>(spec.record_cost_us)};
  work.record_count = count_records(work.runs);
  for (const std::string& dataset : spec.joined_inputs)
    work.record_cost_us += estimate_join_cost_us(resolve_runs({&dataset, 1}), work.record_count);
  const double work_us =
      estimate_work_us(work.runs, work.record_cost_us) * static_cast<double>(get_data_scale());
  // A higher fan-in is going to be merged.
  const uint64_t fan_in =
      std::min(measure_fan_in(work.runs),
               capacity.has_many_hosts() ? 2 * capacity.grid->count_rows() : capacity.max_fan_in);
  work.task_count = spec.tasks.empty() ? choose_task_count(work_us, fan_in, capacity) : spec.tasks.size();
  if (spec.tasks.empty() && work.task_count > 1)
    work.task_count = capacity.grid->partition_keys(work.task_count).size();
  return work;
}

void DriverRun::merge_stage_inputs(const StageSpec& spec) {
  const Capacity capacity = wait_for_workers();
  const StageWork work = estimate_work(spec, capacity);
  std::vector<MergeRequest> requests;
  for (const std::string& dataset : spec.inputs) {
    const bool is_bulk = spec.has_bulk_input && dataset == spec.inputs.front();
    requests.push_back(
        {dataset,
         is_bulk ? choose_bulk_input_fan_in(resolve_runs({&dataset, 1}), capacity) : capacity.max_fan_in,
         work.task_count});
  }
  for (const std::string& dataset : spec.joined_inputs)
    requests.push_back({dataset, capacity.max_fan_in, work.task_count});
  const uint64_t reader_count = std::min(work.task_count, capacity.thread_count);
  for (const std::string& dataset : spec.side_inputs) {
    if (is_read_by_range(spec, dataset)) continue;
    if (should_broadcast(resolve_runs({&dataset, 1}), reader_count, capacity)) {
      requests.push_back({dataset, capacity.max_fan_in});
    } else {
      requests.push_back({dataset,
                          choose_side_input_fan_in(dataset, resolve_sources(dataset), reader_count,
                                                   work.record_count, capacity),
                          reader_count});
    }
  }
  merge_datasets(requests);
}

void DriverRun::merge_inputs(const StageSpec& spec) {
  const auto lock = executor_.lock_state();
  progress_label_ = spec.progress_label;
  if (catalog_.find_stage(spec.name) != nullptr) return;
  merge_stage_inputs(spec);
  // A branch can so prepare the broadcasts of a later stage.
  const Capacity capacity = wait_for_workers();
  const uint64_t task_count = estimate_work(spec, capacity).task_count;
  for (const std::string& dataset : spec.side_inputs) {
    const std::vector<RunInfo> runs = resolve_runs({&dataset, 1});
    if (is_broadcast_input(spec, dataset, runs, task_count, capacity)) broadcast_runs(runs, capacity);
  }
}

std::shared_ptr<const Broadcast> DriverRun::broadcast_runs(const std::vector<RunInfo>& runs,
                                                           const Capacity& capacity) {
  const uint64_t digest = compute_run_digest(runs);
  if (const auto found = shuffle_->broadcasts.find(digest); found != shuffle_->broadcasts.end())
    return found->second;
  std::shared_ptr<const Broadcast> broadcast;
  executor_.run_unlocked([&] {
    try {
      broadcast = std::make_shared<Broadcast>(context_, runs, capacity.grid);
      spdlog::debug("broadcast {} records to {} rows", count_records(runs), capacity.grid->count_rows());
    } catch (const CorruptRunError& error) {
      spdlog::debug("a side input is not broadcast, and the tasks may not need its damaged part: {}",
                    error.what());
    }
  });
  return shuffle_->broadcasts[digest] = broadcast;
}

const Stage& DriverRun::complete_stage(StageSpec spec, const Stage* stage) {
  const auto has_runs = [&](const std::string& dataset) { return !resolve_sources(dataset).empty(); };
  if (stage == nullptr && spec.tasks.empty() && absl::c_none_of(spec.inputs, has_runs))
    return start_stage({.name = spec.name});
  merge_stage_inputs(spec);
  const Capacity capacity = wait_for_workers();
  const StageWork work = estimate_work(spec, capacity);

  StageDescriptor descriptor{.function = spec.function.empty() ? spec.name : spec.function,
                             .parameters = spec.parameters,
                             .outputs = spec.outputs};
  // A stage that reads no dataset on every host is a scan, whose outputs are going to be shuffled.
  descriptor.contacts_peers = capacity.has_many_hosts() && !catalog_.has_seal() && spec.inputs.empty() &&
                              work.task_count >= capacity.grid->count_hosts();
  std::map<std::string, std::shared_ptr<const Broadcast>> broadcasts;
  for (const std::string& dataset : spec.side_inputs) {
    std::vector<RunInfo> runs = resolve_runs({&dataset, 1});
    if (auto broadcast = is_broadcast_input(spec, dataset, runs, work.task_count, capacity)
                             ? broadcast_runs(runs, capacity)
                             : nullptr) {
      broadcasts[dataset] = std::move(broadcast);
    } else {
      descriptor.datasets[dataset] = std::move(runs);
    }
  }
  std::map<std::string, RunIndex> inputs;
  for (const std::vector<std::string>* datasets : {&spec.inputs, &spec.joined_inputs}) {
    for (const std::string& dataset : *datasets) {
      if (!absl::c_linear_search(spec.side_inputs, dataset))
        inputs.emplace(dataset, resolve_runs({&dataset, 1}));
    }
  }
  const bool uses_grid = spec.tasks.empty();
  if (stage == nullptr) {
    if (uses_grid) spec.tasks = plan_tasks(work.runs, work.record_cost_us, work.task_count, *capacity.grid);
    stage = &start_stage({.name = spec.name, .tasks = std::move(spec.tasks), .uses_grid = uses_grid});
  }
  spec.tasks = std::vector<TaskSpec>();  // The catalog has them, and a scan's take tens of MiB.
  const bool runs_on_coordinator =
      uses_grid && stage->task_count == 1 &&
      static_cast<double>(work.record_count * capacity.data_scale) * work.record_cost_us < kTinyStageUs;
  const auto get_input = [&](const TaskRange& task_range) {
    const TaskSpec& task = stage->definition.tasks[task_range.task_index];
    TaskInput input{task.parameters};
    for (const auto& [dataset, index] : inputs)
      input.range_runs[dataset] = index.select_runs(task_range.range);
    for (const auto& [dataset, broadcast] : broadcasts)
      input.side_runs[dataset] = {broadcast->select_copy(task.preferred_host, task_range.task_index)};
    return serialize(input);
  };
  StageOsds osds;
  if (spec.get_task_osd) osds = list_stage_osds(stage->definition.tasks, spec.get_task_osd, get_placement());
  execute_stage(*stage, std::move(descriptor),
                {.get_task_parameters = get_input,
                 .preferred_worker = runs_on_coordinator ? term_.own_worker_id : 0,
                 .allows_compaction = spec.inputs.empty(),
                 .loaded_host_count = spec.loaded_host_count,
                 .osds = std::move(osds)});
  return *stage;
}

const Stage& DriverRun::complete_filter_stage(const StageSpec& spec) {
  const Capacity capacity = wait_for_workers();
  std::vector<TaskSpec> tasks;
  std::vector<TaskInput> inputs;
  for (const std::string& dataset : spec.inputs) {
    std::map<uint32_t, std::vector<RunInfo>> runs_by_origin;
    for (RunInfo& run : resolve_runs({&dataset, 1})) runs_by_origin[run.origin].push_back(std::move(run));
    for (const auto& [origin, runs] : runs_by_origin) {
      for (size_t index = 0; const RunSequence& sequence : build_all_sequences(runs)) {
        if (index++ % capacity.max_fan_in == 0) {
          tasks.push_back({.preferred_host = capacity.grid->find_origin_host(origin),
                           .description = fmt::format("filter of {}", dataset)});
          inputs.push_back({dataset});
        }
        for (const RunInfo* run : sequence) inputs.back().range_runs[dataset].push_back(*run);
      }
    }
  }
  const Stage& stage = start_stage({.name = spec.name, .tasks = std::move(tasks)});
  execute_stage(
      stage, {.function = spec.function, .parameters = spec.parameters, .outputs = spec.outputs},
      {.get_task_parameters = [&](const TaskRange& range) { return serialize(inputs[range.task_index]); }});
  return stage;
}

void DriverRun::merge_for_one_reader(std::span<const std::string> datasets) {
  // Most reads by the driver need no worker.
  if (resolve_runs(datasets).size() <= 1) return;
  const uint64_t max_fan_in = wait_for_workers().max_fan_in;
  std::vector<MergeRequest> requests;
  for (const std::string& dataset : datasets) requests.push_back({dataset, max_fan_in});
  merge_datasets(requests);
}

SharedRuns DriverRun::load_runs(std::string_view dataset) {
  const auto lock = executor_.lock_state();
  const std::string datasets[] = {std::string(dataset)};
  merge_for_one_reader(datasets);
  return std::make_shared<std::vector<RunInfo>>(resolve_runs(datasets));
}

std::unique_ptr<Cursor> DriverRun::open_cursor(std::string_view dataset, KeyRange range) {
  return open_run_cursor(context_, load_runs(dataset), range, kReaderMemoryBytes);
}

std::unique_ptr<Table> DriverRun::open_table(std::string_view dataset) {
  return open_run_table(context_, load_runs(dataset), kReaderMemoryBytes);
}

}  // namespace nsrebuild::engine
