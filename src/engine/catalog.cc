#include "engine/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "store/omap_paging.h"

namespace nsrebuild::engine {
namespace {

void cover_piece(Stage& stage, const Piece& piece) {
  if (piece.task_index >= stage.uncovered.size() ||
      !stage.uncovered[piece.task_index].contains_range(piece.range)) {
    throw Error(fmt::format("stage {}: the commit of keys {:#x} to {:#x} of task {} overlaps another commit",
                            stage.definition.name, piece.range.first, piece.range.last, piece.task_index));
  }
  RangeSet& uncovered = stage.uncovered[piece.task_index];
  uncovered.remove_range(piece.range);
  if (uncovered.is_empty()) ++stage.completed_task_count;
  stage.covered_tasks += count_keys(piece.range) / count_keys(stage.definition.tasks[piece.task_index].range);
}

void append_runs(std::vector<RunInfo>& runs, const Stage& stage, std::string_view dataset) {
  const auto found = stage.runs.find(dataset);
  if (found != stage.runs.end()) runs.insert(runs.end(), found->second.begin(), found->second.end());
}

}  // namespace

StageStatus Stage::get_status() const {
  StageStatus status{
      .name = definition.name,
      .phase = definition.phase,
      .start_time_us = definition.time_us,
      .end_time_us = end_time_us,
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
  const OmapValues values = read_job_keys(context, {kControlKey, kRevokedRunsKey});
  const uint64_t log_length = decode_control(context, values).log_length;
  catalog.revoked_runs_ =
      decode_job_key<std::set<RunId>>(values, kRevokedRunsKey).value_or(std::set<RunId>());
  if (log_length == 0) return catalog;
  uint64_t log_index = 0;
  const auto apply_batch = [&](const std::string& key, const std::string& value) {
    if (log_index == log_length) return;
    const auto entries = decode_record<std::vector<LogEntry>>(value);
    if (!entries || key != get_log_key(log_index)) throw_corrupt_job_key(get_log_key(log_index));
    for (const LogEntry& entry : *entries) {
      if (!catalog.is_revoked(entry)) catalog.apply_entry(entry);
    }
    ++log_index;
  };
  store::for_each_omap_entry(context.store, context.get_object_id(kJobObjectName), "log.", apply_batch);
  if (log_index != log_length) throw_corrupt_job_key(get_log_key(log_index));
  return catalog;
}

bool Catalog::is_revoked(const LogEntry& entry) const {
  const auto* accepted = std::get_if<CommitAccepted>(&entry);
  if (accepted == nullptr) return false;
  for (const auto& [dataset, runs] : accepted->commit.runs) {
    for (const RunInfo& run : runs) {
      if (revoked_runs_.contains(run.id)) return true;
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
  Stage stage{.index = stages_.size(), .definition = start, .task_count = start.tasks.size()};
  for (const TaskSpec& task : start.tasks) {
    if (task.range.first > task.range.last) {
      throw Error(fmt::format("stage {}: task '{}' has an empty key range", start.name, task.description));
    }
    stage.uncovered.emplace_back().add_range(task.range);
  }
  if (stage.is_complete()) stage.end_time_us = start.time_us;
  stages_.push_back(std::move(stage));
}

void Catalog::apply_commit(const CommitAccepted& accepted) {
  Stage& stage = get_logged_stage(accepted.stage_index);
  const Commit& commit = accepted.commit;
  for (const Piece& piece : commit.pieces) cover_piece(stage, piece);
  for (const auto& [name, amount] : commit.counters) stage.result.counters[name] += amount;
  for (const auto& [name, value] : commit.maxima) {
    stage.result.maxima[name] = std::max(stage.result.maxima[name], value);
  }
  stage.spilled_bytes += commit.spilled_bytes;
  for (const auto& [dataset, runs] : commit.runs) {
    for (const RunInfo& run : runs) {
      stage.runs[dataset].push_back(run);
      stage.result.record_counts[dataset] += run.record_count;
      stage.written_bytes += get_object_bytes(run);
    }
  }
  if (!stage.is_complete()) return;
  stage.end_time_us = accepted.time_us;
  stage.definition.tasks = std::vector<TaskSpec>();
  stage.uncovered = std::vector<RangeSet>();
}

void Catalog::apply_seal(const DatasetsSealed& seal) {
  for (const uint64_t index : seal.stage_indexes) get_logged_stage(index).is_sealed = true;
  sealed_datasets_.insert(seal.datasets.begin(), seal.datasets.end());
}

const Stage* Catalog::find_stage(std::string_view name) const {
  const auto found = std::find_if(stages_.begin(), stages_.end(),
                                  [&](const Stage& stage) { return stage.definition.name == name; });
  return found == stages_.end() ? nullptr : &*found;
}

std::vector<RunInfo> Catalog::resolve_runs(std::string_view dataset,
                                           const std::set<uint64_t>& stage_indexes) const {
  std::vector<RunInfo> runs;
  for (const uint64_t index : stage_indexes) {
    if (!stages_[index].is_merge()) append_runs(runs, stages_[index], dataset);
  }
  // A merge applies only if all its inputs are present. They are not after one of them was recomputed.
  for (const Stage& stage : stages_) {
    if (!stage.is_merge() || !stage.is_complete() || stage.definition.merged_dataset != dataset) continue;
    absl::flat_hash_set<RunId> inputs;
    for (const auto& group : stage.definition.merged_groups) inputs.insert(group.begin(), group.end());
    const auto is_input = [&](const RunInfo& run) { return inputs.contains(run.id); };
    if (std::count_if(runs.begin(), runs.end(), is_input) != std::ssize(inputs)) continue;
    std::erase_if(runs, is_input);
    append_runs(runs, stage, dataset);
  }
  return runs;
}

}  // namespace nsrebuild::engine
