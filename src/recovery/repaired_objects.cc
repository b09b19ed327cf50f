#include "recovery/repaired_objects.h"

#include "job/interlock_keys.h"
#include "plan/plan.h"
#include "publish/object_stage.h"
#include "scan/manifest.h"
#include "scan/pool_comparison.h"
#include "store/read_queue.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kFunction[] = "read_repaired_versions";

struct StageParameters {
  std::string output_dataset;
  std::vector<store::ObjectId> unversioned_objects;
  NSREBUILD_FIELDS(output_dataset, unversioned_objects)
};

// The scan records no version of these, and the plan has only those whose contents it changes.
std::vector<store::ObjectId> list_unversioned_objects(const evidence::Settings& settings) {
  std::vector<store::ObjectId> objects = job::list_session_maps(settings);
  const auto add_object = [&](std::string name) {
    objects.push_back({settings.metadata_pool, "", std::move(name)});
  };
  add_object(cephfs::kSnapTableObjectName);
  add_object(cephfs::format_base_inode_object_name(cephfs::kRootInode));
  for (const cephfs::Rank rank : settings.ranks) {
    add_object(cephfs::format_base_inode_object_name(cephfs::get_mdsdir_inode(rank)));
    add_object(cephfs::format_inode_table_object_name(rank));
    add_object(cephfs::format_journal_pointer_object_name(rank));
    add_object(cephfs::format_object_name(cephfs::get_purge_queue_inode(rank), 0));
    for (const uint64_t index : {0, 1})
      add_object(cephfs::format_object_name(cephfs::get_journal_inode(rank), index));
  }
  return objects;
}

void read_versions(engine::TaskContext& context) {
  const auto parameters = deserialize<StageParameters>(context.get_stage_parameters());
  engine::Output& output = context.get_output(parameters.output_dataset);
  store::ReadQueue reads(context.get_store());
  const auto request_version = [&](const store::ObjectId& object) {
    reads.add_read({.object = object}, [&output, object](const store::ReadResult& result) {
      scan::append_override(output, {object, result.exists ? result.version : scan::kRemovedVersion});
    });
  };
  if (context.get_range().first == 0) std::ranges::for_each(parameters.unversioned_objects, request_version);
  for (auto cursor = context.open_cursor(publish::kSystemChangesDataset, context.get_range());
       cursor->is_valid(); cursor->advance()) {
    if (const plan::ObjectChange change = cursor->get_record(); change.part_index == 0)
      request_version(change.object);
  }
  reads.finish_reads();
  for (auto cursor = context.open_cursor(publish::kWrittenVersionsDataset, context.get_range());
       cursor->is_valid(); cursor->advance()) {
    const auto [object, version] = cursor->get_record();
    scan::append_override(output, {object, version == 0 ? scan::kRemovedVersion : version});
  }
}

}  // namespace

void register_repaired_object_task(engine::TaskRegistry& registry) { registry[kFunction] = read_versions; }

std::string read_repaired_versions(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                   const scan::PoolStates& states, const std::string& progress_label) {
  std::string name = scan::make_stage_name(kFunction, serialize(states));
  coordinator.run_stage({.name = name,
                         .function = kFunction,
                         .progress_label = progress_label,
                         .parameters = serialize(
                             StageParameters{name, list_unversioned_objects(job.get_parameters().settings)}),
                         .inputs = {publish::kSystemChangesDataset, publish::kWrittenVersionsDataset},
                         .outputs = {name},
                         .record_cost_us = 2});
  return name;
}

}  // namespace nsrebuild::recovery
