#include "recovery/change_attribution.h"

#include <algorithm>

#include "engine/groups.h"
#include "job/interlock_keys.h"
#include "job/own_writes.h"
#include "mount/change_marks.h"
#include "mount/write_log.h"
#include "publish/object_stage.h"
#include "publish/replay_block.h"
#include "scan/object_visitor.h"

namespace nsrebuild::recovery {
namespace {

using plan::ObjectChange;
using scan::ChangedObject;

constexpr char kFunction[] = "attribute_changes";

struct AttributionParameters {
  std::string input_dataset;
  std::string output_dataset;
  store::PoolId metadata_pool = -1;
  bool has_client_writes = false;
  std::vector<store::ObjectId> interlock_objects;
  std::optional<store::ObjectId>
      settled_control_object;  // Set once the mount's writes may have been settled.
  store::ObjectId control_object;
  static constexpr size_t kRequiredFieldCount = 6;
  NSREBUILD_FIELDS(input_dataset, output_dataset, metadata_pool, has_client_writes, interlock_objects,
                   settled_control_object, control_object)
};

// The settlement removes a dirfrag that it has split, unless that is the root frag.
bool may_be_split_fragment(store::ObjectReader& store, const AttributionParameters& parameters,
                           const ChangedObject& changed) {
  const std::optional<cephfs::ObjectId> id = cephfs::parse_object_name(changed.object.name);
  return parameters.settled_control_object && changed.kind == scan::ChangeKind::kRemoved &&
         changed.object.pool == parameters.metadata_pool && id && id->index != 0 &&
         mount::is_modified_directory(store, *parameters.settled_control_object, id->inode);
}

// `planned` has the changes under the key of `changed`.
bool is_own_change(store::ObjectReader& store, const AttributionParameters& parameters,
                   const ChangedObject& changed, std::span<const ObjectChange> planned) {
  const store::ObjectId& object = changed.object;
  // They hold the MDS interlock or the replay block, and the repair discards their other contents.
  if (std::ranges::count(parameters.interlock_objects, object) > 0) return true;
  const bool is_removed = changed.kind == scan::ChangeKind::kRemoved;
  const auto is_published = [&](const ObjectChange& change) {
    if (change.object != object) return false;
    return is_removed ? change.removes_object
                      : job::has_published_mtime(change, changed.mtime_ns, parameters.metadata_pool);
  };
  if (std::ranges::any_of(planned, is_published)) return true;
  if (!is_removed) return job::has_own_mtime(changed.mtime_ns);
  // A truncation through the mount removes later data objects.
  const auto [kind, id] =
      scan::classify_object(object.pool == parameters.metadata_pool, object.rados_namespace, object.name);
  return parameters.has_client_writes && kind == scan::ObjectKind::kLaterDataObject &&
         mount::is_marked_as_removed(store, parameters.control_object, id);
}

void attribute_changes(engine::TaskContext& context) {
  const auto parameters = deserialize<AttributionParameters>(context.get_stage_parameters());
  engine::GroupReader changed_objects(context, Dataset<ChangedObject>(parameters.input_dataset));
  engine::GroupReader object_changes(context, plan::kObjectChangesDataset);
  engine::GroupReader system_changes(context, publish::kSystemChangesDataset);
  engine::for_each_key_batch(context, {parameters.input_dataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::vector<ObjectChange> planned;
      const auto add_change = [&](ObjectChange&& change) {
        if (change.part_index == 0) planned.push_back(std::move(change));
      };
      object_changes.read_group(key, add_change);
      system_changes.read_group(key, add_change);
      changed_objects.read_group(key, [&](const ChangedObject& changed) {
        if (!is_own_change(context.get_store(), parameters, changed, planned) &&
            !may_be_split_fragment(context.get_store(), parameters, changed))
          context.get_output(parameters.output_dataset).append_record(key, changed);
      });
    }
  });
}

}  // namespace

void register_attribution_task(engine::TaskRegistry& registry) { registry[kFunction] = attribute_changes; }

std::optional<ChangedObject> find_outside_change(engine::StageRunner& runner, const job::RecoveryJob& job,
                                                 const std::string& dataset, const std::string& phase) {
  const job::Control control = job.get_control_object().read_control();
  AttributionParameters parameters{dataset, kFunction + dataset.substr(dataset.find('.')),
                                   job.get_parameters().settings.metadata_pool, control.has_client_writes,
                                   job::list_session_maps(job.get_parameters().settings)};
  std::ranges::copy(publish::list_journal_pointers(job.get_parameters().settings),
                    std::back_inserter(parameters.interlock_objects));
  parameters.control_object = job.get_control_object().get_object_id();
  if (control.has_client_writes && control.phase >= job::Phase::kReopening)
    parameters.settled_control_object = parameters.control_object;
  runner.run_stage({.name = parameters.output_dataset,
                    .function = kFunction,
                    .progress_label = phase,
                    .parameters = serialize(parameters),
                    .inputs = {dataset},
                    .joined_inputs = {std::string(plan::kObjectChangesDataset),
                                      std::string(publish::kSystemChangesDataset)},
                    .record_cost_us = 5});
  return scan::read_first_change(runner, parameters.output_dataset);
}

}  // namespace nsrebuild::recovery
