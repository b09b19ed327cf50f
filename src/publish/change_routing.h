// Sends the plan's changes to the hosts of their objects' primary OSDs, which then write them. The sealed
// plan keeps its keys, by which the mount and later jobs read it. See journal/local-repairs.md.
#pragma once

#include "engine/job.h"
#include "job/recovery_job.h"
#include "publish/object_stage.h"

namespace nsrebuild::publish {

void register_routing_task(engine::TaskRegistry& registry);

// Does the part of write_planned_objects for `scope` that writes nothing to the filesystem, so that a branch
// can run it early.
void route_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& progress_label, ObjectScope scope);

// Like run_object_passes, for plan::kObjectChangesDataset.
bool write_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& name, const std::string& progress_label, ObjectStage stage);

}  // namespace nsrebuild::publish
