// Sends the plan's changes to the hosts of their objects' primary OSDs, which then write them. The sealed
// plan keeps its keys, by which the mount and later jobs read it. See journal/local-repairs.md.
#pragma once

#include "engine/job.h"
#include "job/recovery_job.h"
#include "publish/object_stage.h"

namespace nsrebuild::publish {

// Key: plan::HostOrder::get_key. The changes of ObjectScope::kDirectories and of kStatistics.
constexpr Dataset<plan::ObjectChange> kDirectoryChangesDataset{"routed_directory_changes"};
constexpr Dataset<plan::ObjectChange> kStatisticsChangesDataset{"routed_statistics_changes"};

void register_routing_task(engine::TaskRegistry& registry);

// Does the part of write_planned_objects that writes nothing to the filesystem, so that a branch can run it
// early.
void route_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& progress_label);

// Adds both routed datasets to the inputs of `spec`, with tasks on the objects' hosts. Returns false, and
// changes nothing, if the plan is not routed.
bool try_add_routed_inputs(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           engine::StageSpec& spec);

// Like run_object_passes, for plan::kObjectChangesDataset.
void write_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                           const std::string& name, const std::string& progress_label, ObjectStage stage);

}  // namespace nsrebuild::publish
