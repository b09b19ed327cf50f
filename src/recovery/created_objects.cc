#include "recovery/created_objects.h"

#include "engine/groups.h"
#include "plan/plan.h"
#include "store/read_queue.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kFunction[] = "check_created_objects";

void check_created_objects(engine::TaskContext& context) {
  engine::Output& output = context.get_output(context.get_stage_parameters());
  engine::GroupReader<plan::ObjectChange> object_changes(context, plan::kObjectChangesDataset);
  engine::GroupReader<plan::ObjectChange> system_changes(context, plan::kSystemChangesDataset);
  store::ReadQueue reads(context.get_store());
  const auto check_keys = [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      const auto check_change = [&](plan::ObjectChange&& change) {
        if (change.prior_version || change.removes_object || change.part_index != 0) return;
        reads.add_read({.object = change.object}, [&output, key, object = change.object](const auto& result) {
          if (!result.exists) output.append_record(key, scan::ChangedObject{object, true});
        });
      };
      object_changes.read_group(key, check_change);
      system_changes.read_group(key, check_change);
    }
    reads.finish_reads();
  };
  engine::for_each_key_batch(context, {plan::kObjectChangesDataset, plan::kSystemChangesDataset}, check_keys);
}

}  // namespace

void register_created_object_task(engine::TaskRegistry& registry) {
  registry[kFunction] = check_created_objects;
}

std::optional<scan::ChangedObject> find_missing_created_object(engine::StageRunner& runner,
                                                               const std::string& changes_dataset,
                                                               const std::string& progress_label) {
  const std::string name = kFunction + changes_dataset.substr(changes_dataset.find('.'));
  runner.run_stage({.name = name,
                    .function = kFunction,
                    .progress_label = progress_label,
                    .parameters = name,
                    .inputs = {plan::kObjectChangesDataset, plan::kSystemChangesDataset},
                    .outputs = {name},
                    .record_cost_us = 20});
  return scan::read_first_change(runner, name);
}

}  // namespace nsrebuild::recovery
