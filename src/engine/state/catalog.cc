#include "engine/state/catalog.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "engine/runs/scratch.h"
#include "engine/state/log_batch.h"
#include "engine/state/stored_log.h"

namespace nsrebuild::engine {
namespace {

void cover_task_range(Stage& stage, const TaskRange& task_range) {
  if (task_range.task_index >= stage.uncovered.size() ||
      !stage.uncovered[task_range.task_index].contains_range(task_range.range)) {
    throw Error(fmt::format("stage {}: the commit of keys {:#x} to {:#x} of task {} overlaps another commit",
                            stage.definition.name, task_range.range.first, task_range.range.last,
                            task_range.task_index));
  }
  RangeSet& uncovered = stage.uncovered[task_range.task_index];
  uncovered.remove_range(task_range.range);
  if (uncovered.is_empty()) ++stage.completed_task_count;
  stage.covered_tasks +=
      count_keys(task_range.range) / count_keys(stage.definition.tasks[task_range.task_index].range);
}

}  // namespace

const MergedDataset* StageStarted::find_merged_dataset(std::string_view dataset) const {
  const auto found = std::ranges::find(merged_datasets, dataset, &MergedDataset::name);
  return found == merged_datasets.end() ? nullptr : &*found;
}

uint64_t compute_run_digest(const std::vector<RunInfo>& runs) {
  uint64_t digest = 0;
  for (const RunInfo& run : runs) digest += XXH3_64bits(&run.id, sizeof(run.id));
  return digest;
}

std::vector<RunInfo> list_source_runs(std::string_view dataset, std::span<const Stage* const> sources) {
  std::vector<RunInfo> runs;
  for (const Stage* source : sources) {
    const auto found = source->runs.find(dataset);
    if (found != source->runs.end()) runs.insert(runs.end(), found->second.begin(), found->second.end());
  }
  return runs;
}

uint64_t Stage::count_logged_items() const {
  uint64_t item_count = commit_count;
  for (const auto& [dataset, dataset_runs] : runs) item_count += dataset_runs.size();
  return item_count;
}

StageStatus Stage::get_status() const {
  StageStatus status{
      .name = definition.name,
      .progress_label = definition.progress_label,
      .start_time_us = definition.time_us + (is_complete() ? 0 : clock_offset_us),
      .end_time_us = is_complete() ? last_commit_time_us : 0,
      .task_count = task_count,
      .completed_task_count = completed_task_count,
      .progress_ppm = is_complete() ? 1'000'000 : static_cast<uint64_t>(1e6 * covered_tasks / task_count),
      .written_bytes = written_bytes,
      .spilled_bytes = spilled_bytes,
      .counters = result.counters};
  for (const auto& [dataset, record_count] : result.record_counts) status.written_records += record_count;
  return status;
}

Catalog Catalog::load_log(const JobContext& context) {
  Catalog catalog;
  StoredLog log = read_stored_log(context);
  catalog.revoked_runs_ = std::move(log.revoked_runs);
  const auto apply_entry = [&](const LogEntry& entry) {
    if (!catalog.is_revoked(entry)) catalog.apply_entry(entry);
  };
  for (auto& [key, value] : log.batches) {
    if (!decode_log_batch(std::exchange(value, {}), catalog, apply_entry)) throw_corrupt_job_key(key);
  }
  const int64_t now_us = context.runtime.get_wall_time().count();
  for (Stage& stage : catalog.stages_)
    stage.clock_offset_us = now_us - static_cast<int64_t>(stage.last_commit_time_us);
  return catalog;
}

void Catalog::replace_commits(const CommitReplacement& replacement) {
  Stage& stage = get_logged_stage(replacement.stage_index);
  stage.commit_count += replacement.added_commit_count - replacement.removed_commit_count;
  const absl::flat_hash_set<RunId> removed(replacement.removed_run_ids.begin(),
                                           replacement.removed_run_ids.end());
  for (const auto& [dataset, runs] : replacement.added_runs)
    absl::c_copy(runs, std::back_inserter(stage.runs[dataset]));
  stage.written_bytes = 0;
  for (auto& [dataset, runs] : stage.runs) {
    std::erase_if(runs, [&](const RunInfo& run) { return removed.contains(run.id); });
    runs.shrink_to_fit();
    for (const RunInfo& run : runs) stage.written_bytes += run.get_stored_bytes();
  }
}

bool Catalog::is_revoked(const LogEntry& entry) const {
  const auto* accepted = std::get_if<CommitAccepted>(&entry);
  if (accepted == nullptr) return false;
  for (const auto& [dataset, runs] : accepted->commit.runs) {
    for (const RunInfo& run : runs) {
      if (revoked_runs_.contains(run.id) ||
          (run.scratch_pool != kNoPool && revoked_runs_.contains(kAllScratchRuns)))
        return true;
    }
  }
  return false;
}

void Catalog::apply_entry(const LogEntry& entry) {
  if (const auto* start = std::get_if<StageStarted>(&entry)) apply_start(*start);
  if (const auto* accepted = std::get_if<CommitAccepted>(&entry)) apply_commit(*accepted);
  if (const auto* seal = std::get_if<DatasetsSealed>(&entry)) apply_seal(*seal);
}

Stage& Catalog::get_logged_stage(uint64_t index) {
  if (index >= stages_.size())
    throw Error(fmt::format("the job's log refers to stage {} before its start", index));
  return stages_[index];
}

void Catalog::apply_start(const StageStarted& start) {
  Stage stage{.index = stages_.size(),
              .definition = start,
              .task_count = start.tasks.size(),
              .last_commit_time_us = start.time_us};
  for (const TaskSpec& task : start.tasks) {
    if (task.range.first > task.range.last) {
      throw Error(fmt::format("stage {}: task '{}' has an empty key range", start.name, task.description));
    }
    stage.uncovered.emplace_back().add_range(task.range);
  }
  stages_.push_back(std::move(stage));
}

void Catalog::apply_commit(const CommitAccepted& accepted) {
  Stage& stage = get_logged_stage(accepted.stage_index);
  const Commit& commit = accepted.commit;
  for (const TaskRange& task_range : commit.task_ranges) cover_task_range(stage, task_range);
  for (const auto& [name, amount] : commit.counters) stage.result.counters[name] += amount;
  for (const auto& [name, value] : commit.maxima) {
    stage.result.maxima[name] = std::max(stage.result.maxima[name], value);
  }
  ++stage.commit_count;
  stage.spilled_bytes += commit.spilled_bytes;
  for (const auto& [dataset, runs] : commit.runs) {
    for (const RunInfo& run : runs) {
      stage.runs[dataset].push_back(run);
      stage.result.record_counts[dataset] += run.record_count;
      stage.written_bytes += run.get_stored_bytes();
    }
  }
  stage.last_commit_time_us = std::max(stage.last_commit_time_us, accepted.time_us);
  if (!stage.is_complete()) return;
  stage.definition.tasks = std::vector<TaskSpec>();
  stage.uncovered = std::vector<RangeSet>();
}

void Catalog::apply_seal(const DatasetsSealed& seal) {
  for (const uint64_t index : seal.stage_indexes) get_logged_stage(index).is_sealed = true;
  has_seal_ = true;
  sealed_datasets_.insert(seal.datasets.begin(), seal.datasets.end());
}

const Stage* Catalog::find_stage(std::string_view name) const {
  const auto found = std::find_if(stages_.begin(), stages_.end(),
                                  [&](const Stage& stage) { return stage.definition.name == name; });
  return found == stages_.end() ? nullptr : &*found;
}

std::vector<const Stage*> Catalog::list_sources(const MergedDataset& merged) const {
  std::vector<const Stage*> sources;
  sources.reserve(merged.source_indexes.size());
  for (const uint64_t index : merged.source_indexes) sources.push_back(&stages_.at(index));
  return sources;
}

std::vector<const Stage*> Catalog::resolve_sources(std::string_view dataset,
                                                   const std::set<uint64_t>& stage_indexes) const {
  std::vector<const Stage*> sources;
  for (const uint64_t index : stage_indexes) {
    if (!stages_[index].is_merge() && stages_[index].runs.contains(dataset))
      sources.push_back(&stages_[index]);
  }
  // A merge applies only if all its inputs are present. They are not after one of them was recomputed.
  for (const Stage& stage : stages_) {
    const MergedDataset* merged = stage.definition.find_merged_dataset(dataset);
    if (merged == nullptr || !stage.is_complete()) continue;
    const std::vector<const Stage*> replaced = list_sources(*merged);
    const auto is_replaced = [&](const Stage* source) { return absl::c_linear_search(replaced, source); };
    if (absl::c_count_if(sources, is_replaced) != std::ssize(replaced)) continue;
    uint64_t run_digest = 0;
    for (const Stage* source : replaced) run_digest += compute_run_digest(source->runs.find(dataset)->second);
    if (run_digest != merged->run_digest) continue;
    std::erase_if(sources, is_replaced);
    if (stage.runs.contains(dataset)) sources.push_back(&stage);
  }
  return sources;
}

std::vector<RunInfo> Catalog::resolve_runs(std::string_view dataset,
                                           const std::set<uint64_t>& stage_indexes) const {
  return list_source_runs(dataset, resolve_sources(dataset, stage_indexes));
}

}  // namespace nsrebuild::engine
