// Reverses a job's writes.
#pragma once

#include <string>

#include "publish/object_stage.h"

namespace nsrebuild::recovery {

// The refusals of undo_job that need no request, after which an earlier release could not open `job`.
void require_undoable_job(const job::RecoveryJob& job);

// Restores the prior contents of every planned object, or abandons a job that has written nothing. Returns
// the outcome and the way back into service. Throws Error(kRefused), with nothing changed, if a mount has
// written, or if an MDS has run since the job's first write.
std::string undo_job(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Runs the stages `<name>.<dataset>`, which pass every planned object to publish::write_changes.
void visit_planned_objects(engine::StageRunner& runner, const std::string& name, publish::WriteMode mode,
                           job::Phase required_phase);

// Like visit_planned_objects, for a mode that restores the prior contents. It omits the session maps, and
// leaves the MDS interlock set.
void restore_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                             const std::string& name, publish::WriteMode mode, job::Phase required_phase);

// Ends restore_planned_objects. An MDS can start afterwards, unless an earlier job has left its writes or
// `keeps_interlock` is set.
void restore_interlock(engine::DatasetReader& datasets, const job::FilesystemWriter& writer,
                       bool keeps_interlock = false);

}  // namespace nsrebuild::recovery
