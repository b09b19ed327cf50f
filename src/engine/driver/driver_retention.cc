// The methods of DriverRun that decide which runs are kept: sealing, deleting, and recomputing lost runs.
#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "engine/driver/driver_run.h"
#include "engine/runs/run_objects.h"
#include "engine/runs/scratch.h"

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxBatchSize = 4096;
// The coordinator deletes fewer objects itself.
constexpr size_t kMinObjectsForDeletionStage = 1024;

std::vector<const RunInfo*> list_runs(const Stage& stage) {
  std::vector<const RunInfo*> all_runs;
  for (const auto& [dataset, runs] : stage.runs) {
    for (const RunInfo& run : runs) all_runs.push_back(&run);
  }
  return all_runs;
}

// The origin and id of each object that has only runs of sealed stages that nothing reads any more. Sorted.
std::vector<std::pair<uint32_t, RunObjectId>> list_unused_objects(const Catalog& catalog) {
  absl::flat_hash_set<uint64_t> kept_ids;
  std::vector<std::pair<uint32_t, RunObjectId>> objects;
  for (const Stage& stage : catalog.get_stages()) {
    if (!stage.is_sealed) continue;
    for (const auto& [dataset, runs] : stage.runs) {
      const bool is_kept = catalog.get_sealed_datasets().contains(dataset);
      for (const RunInfo& run : runs) {
        for (const RunObjectId object : list_object_ids(run)) {
          if (is_kept) kept_ids.insert(object.id);
          objects.emplace_back(run.origin, object);
        }
      }
    }
  }
  std::erase_if(objects, [&](const auto& object) { return kept_ids.contains(object.second.id); });
  absl::c_sort(objects);
  objects.erase(std::unique(objects.begin(), objects.end()), objects.end());
  return objects;
}

}  // namespace

void DriverRun::recover_from_failure(const Failure& failure) {
  confirm_lease();  // Stores the log entries of the previous run.
  load_catalog();
  if (failure.kind == FailureKind::kTransient) {
    spdlog::warn("retrying: {}", failure.message);
    return wait_with_reason(failure.message, kRetryDelay);
  }
  const auto lock = executor_.lock_state();
  if (failure.run_id == kAllScratchRuns) {
    if (catalog_.has_seal()) throw Error("internal error: after the seal, " + failure.message);
    spdlog::warn("{}; recomputing its runs in the state pool", failure.message);
    std::set<RunId> revoked = catalog_.get_revoked_runs();
    revoked.insert(kAllScratchRuns);
    return write_values({{kRevokedRunsKey, encode_record(revoked)}});
  }
  for (const Stage& stage : catalog_.get_stages()) {
    if (absl::c_none_of(list_runs(stage), [&](const RunInfo* run) { return run->id == failure.run_id; }))
      continue;
    if (stage.is_sealed) {
      throw Error(
          fmt::format("{}. It was sealed with stage {}, and cannot be recomputed; --restart starts a new job",
                      failure.message, stage.definition.name));
    }
    spdlog::warn("{}; recomputing that part of stage {}", failure.message, stage.definition.name);
    revoke_runs(stage, failure.run_id);
  }
}

bool DriverRun::is_run_sealed(RunId run_id) {
  const auto lock = executor_.lock_state();
  return absl::c_any_of(catalog_.get_stages(), [&](const Stage& stage) {
    return stage.is_sealed &&
           absl::c_any_of(list_runs(stage), [&](const RunInfo* run) { return run->id == run_id; });
  });
}

// Objects are usually lost together, so this also revokes the stage's other missing or truncated runs.
void DriverRun::revoke_runs(const Stage& stage, RunId corrupt_run_id) {
  std::set<RunId> revoked = catalog_.get_revoked_runs();
  revoked.insert(corrupt_run_id);
  const std::vector<const RunInfo*> runs = list_runs(stage);
  const bool uses_scratch_pool =
      absl::c_any_of(runs, [](const RunInfo* run) { return run->scratch_pool != kNoPool; });
  for (size_t begin = 0; begin < runs.size(); begin += kMaxBatchSize) {
    std::vector<store::ReadRequest> requests;
    std::vector<std::pair<RunId, uint64_t>> expected_sizes;  // By request.
    for (const RunInfo* run : std::span(runs).subspan(begin, std::min(kMaxBatchSize, runs.size() - begin))) {
      for (RunExtent& extent : list_run_objects(context_, *run)) {
        requests.push_back({.object = std::move(extent.object)});
        expected_sizes.emplace_back(run->id, extent.bytes.length);
      }
    }
    const std::vector<store::ReadResult> results =
        guard_scratch_access(uses_scratch_pool, [&] { return store_.read_batch(requests); });
    for (size_t index = 0; index < results.size(); ++index) {
      const auto [run_id, expected_size] = expected_sizes[index];
      if (results[index].size < expected_size) revoked.insert(run_id);
    }
  }
  write_values({{kRevokedRunsKey, encode_record(revoked)}});
}

void DriverRun::seal_datasets(const std::vector<std::string>& datasets, std::string_view name,
                              std::string_view value) {
  if (get_value(name)) return;
  const auto lock = executor_.lock_state();
  merge_for_one_reader(datasets);
  DatasetsSealed seal{visible_stages_, datasets};
  for (const Stage& stage : catalog_.get_stages()) {
    if (stage.is_merge() && stage.is_complete()) seal.stage_indexes.insert(stage.index);
  }
  write_values({{get_value_key(name), encode_record(value)}}, seal);
  executor_.apply_entry(seal);
}

void DriverRun::delete_unsealed_datasets() {
  const auto lock = executor_.lock_state();
  const std::vector<std::pair<uint32_t, RunObjectId>> objects = list_unused_objects(catalog_);
  const auto select_ids = [&](KeyRange indexes) {
    std::vector<RunObjectId> ids;
    for (uint64_t index = indexes.first; index <= indexes.last; ++index) ids.push_back(objects[index].second);
    return ids;
  };
  if (objects.empty()) return;
  if (objects.size() < kMinObjectsForDeletionStage)
    return executor_.run_unlocked([&] { delete_run_objects(context_, select_ids({0, objects.size() - 1})); });

  // The keys are indexes of `objects`. Each host deletes the objects that it has written.
  const std::shared_ptr<const HostGrid> grid = wait_for_workers().grid;
  StageStarted deletion{.name = fmt::format("delete_runs.{}", objects.size()), .uses_grid = true};
  for (size_t index = 0; index < objects.size(); ++index) {
    const uint32_t origin = objects[index].first;
    if (index == 0 || origin != objects[index - 1].first ||
        index - deletion.tasks.back().range.first == kMaxBatchSize)
      deletion.tasks.push_back({.range = {index, index}, .preferred_host = grid->find_origin_host(origin)});
    deletion.tasks.back().range.last = index;
  }
  const Stage* stage = catalog_.find_stage(deletion.name);
  execute_stage(stage != nullptr ? *stage : start_stage(std::move(deletion)),
                {.function = std::string(kDeleteFunction)},
                {.get_task_parameters = [&](const TaskRange& task_range) {
                  return serialize(TaskInput{serialize(select_ids(task_range.range))});
                }});
}

}  // namespace nsrebuild::engine
