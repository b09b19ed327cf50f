// The stage that writes a dataset of ObjectChanges.
#pragma once

#include <optional>
#include <string>

#include "engine/stage.h"
#include "job/staleness.h"
#include "publish/object_writer.h"
#include "publish/selection.h"

namespace nsrebuild::publish {

// Whether an object of plan::kSystemChangesDataset belongs to a journal, its pointer or a purge queue.
bool is_log_object(const store::ObjectId& object);

enum class ObjectScope : uint8_t {
  kAll,
  kDirectories,  // The objects of planned directories, and all objects in data pools.
  kStatistics,   // The objects that kDirectories omits.
  kSubtree,      // The objects of the planned directories in `subtree`.
  kLogs,         // Of plan::kSystemChangesDataset: see is_log_object.
  kTables,       // The objects that kLogs and kInterlock omit.
  kCreations,    // The objects that did not exist.
  kInterlock,    // See removes_mds_interlock.
};

struct ObjectStage {
  std::string dataset;
  WriteMode mode = WriteMode::kApply;
  job::Phase required_phase = job::Phase::kPublishing;  // The gate is closed in every other phase.
  ObjectScope scope = ObjectScope::kAll;
  std::optional<Subtree> subtree;
  NSREBUILD_FIELDS(dataset, mode, required_phase, scope, subtree)
};

void register_object_task(engine::TaskRegistry& registry,
                          const std::shared_ptr<job::StalenessCheck>& staleness_check);

void run_object_stage(engine::StageRunner& runner, const job::RecoveryJob& job, const std::string& name,
                      const std::string& progress_label, const ObjectStage& stage);

// Ends a publication that was interrupted. No manifest has the objects that the job has created, so their
// removal by another program goes unnoticed. This creates them again.
void restore_created_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::publish
