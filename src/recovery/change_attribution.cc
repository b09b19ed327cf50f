#include "recovery/change_attribution.h"

#include <absl/algorithm/container.h>

#include "engine/groups.h"
#include "job/own_writes.h"
#include "publish/object_stage.h"
#include "transaction/write_log.h"

namespace nsrebuild::recovery {
namespace {

using plan::ObjectChange;
using scan::ChangedObject;

constexpr char kFunction[] = "attribute_changes";

struct AttributionParameters {
  std::string input_dataset;
  std::string output_dataset;
  NSREBUILD_FIELDS(input_dataset, output_dataset)
};

// `planned` has the changes under the key of `changed`.
bool is_own_change(const job::RecoveryJob& job, const ChangedObject& changed,
                   std::span<const ObjectChange> planned) {
  const store::PoolId metadata_pool = job.get_parameters().settings.metadata_pool;
  const auto is_published = [&](const ObjectChange& change) {
    if (change.object != changed.object) return false;
    return changed.is_removed ? change.removes_object
                              : job::has_published_mtime(change, changed.mtime_ns, metadata_pool);
  };
  if (absl::c_any_of(planned, is_published)) return true;
  if (!changed.is_removed) return job::has_own_mtime(changed.mtime_ns);
  return changed.object.pool != metadata_pool && transaction::may_have_removed_object(job, changed.object);
}

void attribute_changes(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto parameters = deserialize<AttributionParameters>(context.get_stage_parameters());
  engine::GroupReader<ChangedObject> changed_objects(context, parameters.input_dataset);
  engine::GroupReader<ObjectChange> object_changes(context, plan::kObjectChangesDataset);
  engine::GroupReader<ObjectChange> system_changes(context, plan::kSystemChangesDataset);
  engine::for_each_key_batch(context, {parameters.input_dataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::vector<ObjectChange> planned;
      const auto add_change = [&](ObjectChange&& change) {
        if (change.part_index == 0) planned.push_back(std::move(change));
      };
      object_changes.read_group(key, add_change);
      system_changes.read_group(key, add_change);
      changed_objects.read_group(key, [&](const ChangedObject& changed) {
        if (!is_own_change(job, changed, planned))
          context.get_output(parameters.output_dataset).append_record(key, changed);
      });
    }
  });
}

}  // namespace

void register_attribution_task(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  registry[kFunction] = [job](engine::TaskContext& context) { attribute_changes(context, job); };
}

std::optional<ChangedObject> find_outside_change(engine::StageRunner& runner, const std::string& dataset,
                                                 const std::string& progress_label) {
  const std::string name = kFunction + dataset.substr(dataset.find('.'));
  runner.run_stage({.name = name,
                    .function = kFunction,
                    .progress_label = progress_label,
                    .parameters = serialize(AttributionParameters{dataset, name}),
                    .inputs = {dataset},
                    .joined_inputs = {plan::kObjectChangesDataset, plan::kSystemChangesDataset},
                    .outputs = {name},
                    .record_cost_us = 5});
  return scan::read_first_change(runner, name);
}

}  // namespace nsrebuild::recovery
