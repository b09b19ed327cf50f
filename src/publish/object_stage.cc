#include "publish/object_stage.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "job/interlock_keys.h"
#include "publish/object_lock.h"
#include "publish/view_switch.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;

constexpr char kWriteObjectsFunction[] = "publish.write_objects";
constexpr char kRemovalsFunction[] = "publish.remove_former_primaries";
constexpr char kRemainderFunction[] = "publish.write_remainder";
constexpr char kIrreversibleCounter[] = "irreversible_insertions";
constexpr char kObjectsCounter[] = "objects";
constexpr uint64_t kMaxBatchBytes = uint64_t{16} << 20;
// A batch is in memory as changes, as requests, as results and in librados.
constexpr uint64_t kBatchCopyCount = 6;
constexpr uint32_t kObjectWriteCostUs = 500;
constexpr uint32_t kSystemObjectWriteCostUs = 10'000;
constexpr std::chrono::seconds kMaxFenceAge{1};

class ObjectTask {
 public:
  ObjectTask(engine::TaskContext& context, job::StalenessCheck& fence, WritePass pass)
      : context_(context),
        pass_(pass),
        fence_(fence),
        job_(fence.get_job()),
        stage_(deserialize<ObjectStage>(context.get_stage_parameters())),
        writer_(job_, [this](const job::Control& control) { check_precondition(control); }) {}

  void write_range() {
    const uint64_t max_batch_bytes = std::min(kMaxBatchBytes, context_.get_memory_budget() / kBatchCopyCount);
    const auto cursor = context_.open_cursor(Dataset<ObjectChange>(stage_.dataset), context_.get_range());
    while (cursor->is_valid()) {
      std::vector<ObjectChange> batch;
      const uint64_t first_key = cursor->get_key();
      uint64_t last_key = 0;
      for (uint64_t bytes = 0; cursor->is_valid(); cursor->advance()) {
        const bool is_full =
            !batch.empty() && (batch.size() >= stage_.max_batch_size || bytes >= max_batch_bytes);
        if (is_full && !(cursor->get_key() == last_key && needs_all_parts(batch.back(), stage_.mode, pass_)))
          break;
        last_key = cursor->get_key();
        bytes += cursor->get_payload().size();
        batch.push_back(cursor->get_record());
      }
      if (stage_.scope != ObjectScope::kAll && !stage_.is_routed) remove_out_of_scope(batch);
      if (stage_.dataset == kSystemChangesDataset && stage_.mode != WriteMode::kInvalidate)
        remove_session_maps(batch);
      const bool is_key_complete = !cursor->is_valid() || cursor->get_key() != last_key;
      write_batch(batch, first_key, !is_key_complete && cursor->get_record().part_index > 0);
      if (cursor->is_valid() && is_key_complete && !context_.checkpoint(cursor->get_key())) return;
    }
  }

 private:
  // `has_further_part`: the next batch continues the last object.
  void write_batch(std::span<const ObjectChange> batch, uint64_t first_key, bool has_further_part) {
    if (stage_.mode == WriteMode::kCheckRollBack) {
      context_.add_counter(kIrreversibleCounter, count_irreversible_insertions(context_.get_store(), batch));
      return;
    }
    const std::vector<std::optional<uint64_t>> versions = write_changes(
        writer_, batch, stage_.mode,
        [this](std::span<const ObjectChange* const> changes) { return read_claims(changes); }, pass_);
    if (pass_ != WritePass::kRemovals)
      context_.add_counter(kObjectsCounter, std::ranges::count(batch, 0U, &ObjectChange::part_index));
    if (stage_.scope != ObjectScope::kDirectories && stage_.scope != ObjectScope::kStatistics) return;
    for (size_t index = 0; index < batch.size(); ++index) {
      const bool is_last_part =
          index + 1 < batch.size() ? batch[index + 1].part_index == 0 : !has_further_part;
      if (is_last_part && versions[index]) {
        context_.get_output(kWrittenVersionsDataset)
            .append_record(first_key, WrittenVersion{batch[index].object, *versions[index]});
      }
    }
  }

  void remove_out_of_scope(std::vector<ObjectChange>& batch) {
    if (stage_.scope == ObjectScope::kLogs || stage_.scope == ObjectScope::kTables) {
      std::erase_if(batch, [&](const ObjectChange& change) {
        return is_log_object(change.object) != (stage_.scope == ObjectScope::kLogs);
      });
      return;
    }
    if (!planned_directories_) planned_directories_ = context_.open_table(plan::kPlannedDirectoriesDataset);
    const std::vector<bool> is_selected = select_directory_changes(
        *planned_directories_, batch, job_.get_parameters().settings.metadata_pool, stage_.subtree);
    std::vector<ObjectChange> kept;
    for (size_t index = 0; index < batch.size(); ++index) {
      if (is_selected[index] != (stage_.scope == ObjectScope::kStatistics))
        kept.push_back(std::move(batch[index]));
    }
    batch = std::move(kept);
    if (stage_.scope == ObjectScope::kUnswitched) remove_visible_changes(batch);
  }

  // Removes the changes whose planned contents a mount may have shown.
  void remove_visible_changes(std::vector<ObjectChange>& batch) {
    if (!switched_) switched_ = read_switched_directories(job_);
    std::erase_if(
        batch, [&](const ObjectChange& change) { return switched_->contains_directory(change.directory); });
    std::vector<const ObjectChange*> changes(batch.size());
    std::ranges::transform(batch, changes.begin(), [](const ObjectChange& change) { return &change; });
    const std::vector<bool> is_claimed =
        read_object_claims(context_.get_store(), job_.get_location(), changes);
    std::vector<ObjectChange> kept;
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!is_claimed[index]) kept.push_back(std::move(batch[index]));
    }
    batch = std::move(kept);
  }

  void remove_session_maps(std::vector<ObjectChange>& batch) const {
    const std::vector<store::ObjectId> objects = job::list_session_maps(job_.get_parameters().settings);
    std::erase_if(batch,
                  [&](const ObjectChange& change) { return absl::c_linear_search(objects, change.object); });
  }

  void check_precondition(const job::Control& control) {
    if (stage_.mode != WriteMode::kInvalidate) fence_.confirm_not_stale(kMaxFenceAge);
    context_.get_store().read_batch({});  // Throws engine::Interrupted if the attempt is cancelled.
    job::require_phase(control, stage_.required_phase, stage_.required_phase);
  }

  std::vector<bool> read_claims(std::span<const ObjectChange* const> changes) {
    if (stage_.mode != WriteMode::kApply || !job_.get_control_object().read_control().has_client_writes)
      return std::vector<bool>(changes.size());
    return read_object_claims(context_.get_store(), job_.get_location(), changes);
  }

  engine::TaskContext& context_;
  WritePass pass_;
  job::StalenessCheck& fence_;
  const job::RecoveryJob& job_;
  ObjectStage stage_;
  job::FilesystemWriter writer_;
  std::unique_ptr<engine::RecordTable<plan::PlannedDirectory>> planned_directories_;
  std::optional<SwitchedDirectories> switched_;
};

}  // namespace

bool is_log_object(const store::ObjectId& object) {
  return cephfs::parse_object_name(object.name).has_value();
}

void register_object_task(engine::TaskRegistry& registry, const std::shared_ptr<job::StalenessCheck>& fence) {
  for (const auto& [function, pass] : {std::pair(kWriteObjectsFunction, WritePass::kOnly),
                                       std::pair(kRemovalsFunction, WritePass::kRemovals),
                                       std::pair(kRemainderFunction, WritePass::kRemainder)}) {
    registry[function] = [fence, pass = pass](engine::TaskContext& context) {
      ObjectTask(context, *fence, pass).write_range();
    };
  }
}

engine::StageSpec make_object_stage_spec(const std::string& name, const std::string& progress_label,
                                         const ObjectStage& stage) {
  engine::StageSpec spec{.name = name,
                         .function = kWriteObjectsFunction,
                         .progress_label = progress_label,
                         .parameters = serialize(stage),
                         .inputs = {stage.dataset},
                         .record_cost_us = stage.dataset == kSystemChangesDataset ? kSystemObjectWriteCostUs
                                                                                  : kObjectWriteCostUs};
  if (stage.dataset == plan::kObjectChangesDataset) spec.side_inputs = {plan::kPlannedDirectoriesDataset};
  return spec;
}

uint64_t run_object_stage(engine::StageRunner& runner, const std::string& name,
                          const std::string& progress_label, const ObjectStage& stage) {
  return runner.run_stage(make_object_stage_spec(name, progress_label, stage)).counters[kIrreversibleCounter];
}

bool run_object_passes(engine::StageRunner& runner, engine::StageSpec spec) {
  const auto stage = deserialize<ObjectStage>(spec.parameters);
  const std::string dataset(kWrittenVersionsDataset);
  uint64_t version_count = 0;
  if (stage.scope != ObjectScope::kStatistics) {
    engine::StageSpec removals = spec;
    removals.name =
        (stage.mode == WriteMode::kApply ? "first_pass." : "remove_former_primaries.") + spec.name;
    removals.function = kRemovalsFunction;
    version_count = runner.run_stage(removals).record_counts[dataset];
    spec.function = kRemainderFunction;
  }
  engine::StageResult result = runner.run_stage(spec);
  return version_count + result.record_counts[dataset] == result.counters[kObjectsCounter];
}

}  // namespace nsrebuild::publish
