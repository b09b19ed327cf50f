#include "publish/publish.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/path.h"
#include "publish/commit_stage.h"
#include "publish/commit_table.h"
#include "publish/earlier_move_log.h"
#include "publish/log_reset.h"
#include "publish/move_log.h"
#include "publish/object_stage.h"
#include "publish/selection.h"

namespace nsrebuild::publish {
namespace {

using plan::PlannedDirectory;

constexpr char kProgressLabel[] = "publish";
constexpr char kPrepareFunction[] = "prepare_publication";
constexpr char kVerifyFunction[] = "verify_plan_checksums";
constexpr char kFindTopAncestorFunction[] = "find_top_ancestor";
constexpr std::string_view kAttemptCountValue = "publication_attempt_count";
constexpr std::string_view kDefersStatisticsValue = "defers_statistics";
constexpr std::string_view kDepthCounterPrefix = "directories_at_depth_";
constexpr char kExcessLengthMaximum[] = "excess_length";

// Reading a record verifies its checksum.
void read_records(
    engine::TaskContext& context, std::string_view dataset,
    const std::function<void(std::string_view payload)>& consume = [](std::string_view) {}) {
  for (auto cursor = context.open_cursor(dataset, context.get_range()); cursor->is_valid(); cursor->advance())
    consume(cursor->get_payload());
}

void verify_plan_checksums(engine::TaskContext& context) {
  for (const std::string& dataset : list_sealed_datasets()) read_records(context, dataset);
}

// The stage's parameter is the shard count of the move log.
void prepare_publication(engine::TaskContext& context, const engine::JobLocation& location) {
  MoveLogWriter move_log(context.get_store(), location,
                         deserialize<uint64_t>(context.get_stage_parameters()));
  for (const std::string& dataset : list_sealed_datasets()) {
    if (dataset == plan::kSystemChangesDataset) {
      record_log_reset_range(context, location);
    } else if (dataset == plan::kMovesDataset) {
      read_records(context, dataset, [&](std::string_view payload) {
        move_log.add_move(deserialize<plan::IdentifiedMove>(payload));
      });
    } else if (dataset == plan::kPlannedDirectoriesDataset) {
      read_records(context, dataset, [&](std::string_view payload) {
        const auto directory = deserialize<PlannedDirectory>(payload);
        const size_t depth = directory.ancestors.size();
        context.get_output(kCommitOrderDataset)
            .append_record(get_commit_key(depth, directory.inode), directory.inode);
        context.add_counter(fmt::format("{}{}", kDepthCounterPrefix, depth), 1);
      });
    } else {
      read_records(context, dataset);
    }
  }
  move_log.flush_moves();
}

// Returns the commit bands. The plan is read again on every attempt, because it may have been damaged since.
std::vector<job::CommitBand> run_preparation(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const uint64_t attempt = coordinator.increment_value(kAttemptCountValue);
  const engine::StageResult result =
      coordinator.run_stage({.name = kPrepareFunction,
                             .progress_label = kProgressLabel,
                             .parameters = serialize(count_move_log_shards(job)),
                             .inputs = list_sealed_datasets(),
                             .outputs = {kCommitOrderDataset},
                             .record_cost_us = 2});
  if (attempt > 1) {
    coordinator.run_stage({.name = fmt::format("{}.{}", kVerifyFunction, attempt),
                           .function = kVerifyFunction,
                           .progress_label = kProgressLabel,
                           .inputs = list_sealed_datasets(),
                           .record_cost_us = 2});
  }

  std::map<uint32_t, uint64_t> directory_counts;
  for (const auto& [name, count] : result.counters) {
    if (name.starts_with(kDepthCounterPrefix)) {
      directory_counts[std::stoul(name.substr(kDepthCounterPrefix.size()))] = count;
    }
  }
  return make_commit_bands(directory_counts, coordinator.scale_batch_size(kDirectoriesPerShard));
}

// Finds how many trailing bytes of the path lie below the parent of its topmost rebuilt or moved ancestor.
void find_top_ancestor_in_range(engine::TaskContext& context) {
  const std::string_view path = context.get_stage_parameters();
  for (auto cursor = context.open_cursor(plan::kPlannedDirectoriesDataset, context.get_range());
       cursor->is_valid(); cursor->advance()) {
    const auto directory = deserialize<PlannedDirectory>(cursor->get_payload());
    if (!directory.is_rebuilt_or_moved || !is_within_subtree(path, directory.path)) continue;
    const size_t parent_length = directory.ancestors.empty() ? 0 : directory.path.rfind('/');
    context.raise_maximum(kExcessLengthMaximum, path.size() - parent_length);
  }
}

// A rebuilt or moved ancestor fences `path`, and it is visible only once its parent is published.
std::string find_top_ancestor(engine::StageRunner& runner, const std::string& stage_suffix,
                              const std::string& path) {
  engine::StageResult result = runner.run_stage({.name = kFindTopAncestorFunction + stage_suffix,
                                                 .function = kFindTopAncestorFunction,
                                                 .progress_label = kProgressLabel,
                                                 .parameters = path,
                                                 .inputs = {std::string(plan::kPlannedDirectoriesDataset)}});
  return path.substr(0, std::max<size_t>(1, path.size() - result.maxima[kExcessLengthMaximum]));
}

// The statistics are in directories to which a mount may write. Object locks make that safe in either order,
// so a mount may still take the lease afterwards. The first answer stays, because it sets the scope of a
// stage.
bool should_defer_statistics(engine::Coordinator& coordinator, const job::Control& control) {
  return deserialize<bool>(coordinator.memoize_value(kDefersStatisticsValue,
                                                     [&] { return serialize(control.mount.has_value()); }));
}

}  // namespace

std::vector<std::string> list_sealed_datasets() {
  std::vector<std::string> datasets(plan::kPlanDatasets.begin(), plan::kPlanDatasets.end());
  datasets.emplace_back(plan::kSystemChangesDataset);
  return datasets;
}

void register_tasks(engine::TaskRegistry& registry,
                    const std::shared_ptr<job::StalenessCheck>& staleness_check) {
  const engine::JobLocation& location = staleness_check->get_job().get_location();
  register_object_task(registry, staleness_check);
  register_commit_task(registry, location);
  register_log_reset_task(registry, location);
  register_move_log_tasks(registry, location);
  registry[kPrepareFunction] = [location](engine::TaskContext& context) {
    prepare_publication(context, location);
  };
  registry[kVerifyFunction] = verify_plan_checksums;
  registry[kFindTopAncestorFunction] = find_top_ancestor_in_range;
}

Publication publish_directories(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                const std::optional<std::string>& subtree_path,
                                const job::WriteCheck& check_first_write) {
  const std::vector<job::CommitBand> bands = run_preparation(coordinator, job);
  std::optional<Subtree> subtree;
  std::string stage_suffix;
  if (subtree_path) {
    stage_suffix = fmt::format(".{:016x}", XXH3_64bits(subtree_path->data(), subtree_path->size()));
    subtree = {*subtree_path, find_top_ancestor(coordinator, stage_suffix, *subtree_path)};
  }

  check_first_write(job);
  job::disable_joinable(coordinator, job);
  const job::Control started =
      job::ControlObject(coordinator.get_store(), job.get_location())
          .update_control([&](job::Control& control) {
            job::require_phase(control, job::Phase::kPlanning, job::Phase::kPublishing);
            control.phase = job::Phase::kPublishing;
            control.has_started_publication = true;
            control.commit_bands = bands;
          });
  ObjectScope scope = ObjectScope::kSubtree;
  if (!subtree)
    scope = should_defer_statistics(coordinator, started) ? ObjectScope::kDirectories : ObjectScope::kAll;
  run_object_stage(coordinator, job, "write_objects" + stage_suffix, kProgressLabel,
                   {.dataset = std::string(plan::kObjectChangesDataset), .scope = scope, .subtree = subtree});

  job::disable_joinable(coordinator, job);
  return commit_directories(coordinator, bands, subtree, stage_suffix);
}

void write_deferred_statistics(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (!deserialize<bool>(coordinator.get_value(kDefersStatisticsValue).value())) return;
  run_object_stage(coordinator, job, "write_statistics", "reopen",
                   {.dataset = std::string(plan::kObjectChangesDataset),
                    .required_phase = job::Phase::kReopening,
                    .scope = ObjectScope::kStatistics});
}

}  // namespace nsrebuild::publish
