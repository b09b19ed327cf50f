// The stage that writes a dataset of ObjectChanges.
#pragma once

#include <optional>
#include <string>

#include "engine/stage.h"
#include "job/staleness.h"
#include "publish/object_writer.h"
#include "publish/selection.h"

namespace nsrebuild::publish {

// The journals, purge queues and tables. It is sealed with the plan.
constexpr Dataset<plan::ObjectChange> kSystemChangesDataset{"plan_system_objects"};

struct WrittenVersion {
  store::ObjectId object;
  uint64_t version = 0;  // 0 if the object is absent.
  NSREBUILD_FIELDS(object, version)
};
// Key: the first of the batch of changes. Stages of ObjectScope::kDirectories and kStatistics add a record
// for each object that has its planned contents, unless a mount has claimed it.
constexpr Dataset<WrittenVersion> kWrittenVersionsDataset{"written_versions"};

// Whether an object of kSystemChangesDataset belongs to a journal, its pointer or a purge queue.
bool is_log_object(const store::ObjectId& object);

enum class ObjectScope : uint8_t {
  kAll,
  kDirectories,  // The objects of planned directories, and all objects in data pools.
  kStatistics,   // The objects that kDirectories omits.
  kSubtree,      // The objects of the planned directories in `subtree`.
  kLogs,         // Of kSystemChangesDataset: see is_log_object.
  kTables,       // The objects that kLogs omits.
  kUnswitched,   // Those of kDirectories whose directory is not switched, and that no mount has claimed.
};

struct ObjectStage {
  std::string dataset;  // Only WriteMode::kInvalidate includes the session maps: see publish/mds_interlock.h.
  WriteMode mode = WriteMode::kApply;
  job::Phase required_phase = job::Phase::kPublishing;  // The gate is closed in every other phase.
  ObjectScope scope = ObjectScope::kAll;
  bool is_routed = false;  // `dataset` has only the changes of `scope`: see publish/change_routing.h.
  uint32_t max_batch_size = 512;
  std::optional<Subtree> subtree;
  NSREBUILD_FIELDS(dataset, mode, required_phase, scope, is_routed, max_batch_size, subtree)
};

void register_object_task(engine::TaskRegistry& registry, const std::shared_ptr<job::StalenessCheck>& fence);

engine::StageSpec make_object_stage_spec(const std::string& name, const std::string& progress_label,
                                         const ObjectStage& stage);
// Returns the result of count_irreversible_insertions for WriteMode::kCheckRollBack, and otherwise 0.
uint64_t run_object_stage(engine::StageRunner& runner, const std::string& name,
                          const std::string& progress_label, const ObjectStage& stage);

// Runs `spec`, from make_object_stage_spec, in the two passes of publish/former_primaries.h, unless it writes
// only statistics. Returns whether kWrittenVersionsDataset has got a record for each of its objects.
bool run_object_passes(engine::StageRunner& runner, engine::StageSpec spec);

}  // namespace nsrebuild::publish
