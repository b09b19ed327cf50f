#include "recovery/undo.h"

#include <fmt/format.h>

#include "job/fence_check.h"
#include "publish/mount_lease.h"
#include "publish/object_stage.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;
using publish::WriteMode;

// The journals come first, because they are evidence for a tree that is only partly restored.
void visit_planned_objects(engine::StageRunner& runner, const std::string& name, WriteMode mode,
                           Phase required_phase) {
  for (const std::string_view dataset : {publish::kSystemChangesDataset, planner::kObjectChangesDataset}) {
    publish::run_object_stage(
        runner, fmt::format("{}.{}", name, dataset), "undo",
        {.dataset = std::string(dataset), .mode = mode, .required_phase = required_phase});
  }
}

void require_no_client_writes(const job::Control& control) {
  if (!control.has_client_writes) return;
  throw Error("cannot undo: a client has written through `nsrebuild mount --read-write`", ExitCode::kRefused);
}

}  // namespace

std::string undo_job(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control_object(coordinator.get_store(), job.get_location());
  const job::Control initial = control_object.require_phase(Phase::kPlanning, Phase::kUndone);
  require_no_client_writes(initial);
  if (!initial.has_started_publication) return "The job has not changed the filesystem.";
  if (initial.phase == Phase::kUndone) return "The job is already undone.";
  if (const auto reason = job.query_stale_reason()) {
    throw Error("cannot undo: " + *reason, ExitCode::kRefused);
  }

  if (initial.phase != Phase::kUndoing) {
    visit_planned_objects(coordinator, "check_undo", WriteMode::kCheckRevert, initial.phase);
  }
  job::enforce_fence(coordinator, job);
  control_object.update_control([&](job::Control& control) {
    require_no_client_writes(control);
    if (control.phase != Phase::kUndoing) job::require_phase(control, initial.phase, initial.phase);
    control.phase = Phase::kUndoing;
  });
  publish::revoke_mount_lease(control_object, job.get_backend().cluster);
  visit_planned_objects(coordinator, "undo", WriteMode::kRevert, Phase::kUndoing);
  job::enforce_fence(coordinator, job);
  control_object.advance_phase(Phase::kUndoing, Phase::kUndone);
  return "Restored the prior contents of every object. The filesystem is not joinable.";
}

job::Control mark_abandoned(const job::RecoveryJob& job, Phase observed_phase) {
  job::Control control = job.get_control_object().update_control([&](job::Control& current) {
    if (current.phase > Phase::kReopening && current.phase != observed_phase &&
        current.phase != Phase::kAbandoned) {
      throw Error(fmt::format("another command has taken job {} to phase '{}' in the meantime",
                              job.get_number(), job::get_phase_name(current.phase)),
                  ExitCode::kRefused);
    }
    current.phase = Phase::kAbandoned;
  });
  publish::revoke_mount_lease(job.get_control_object(), job.get_backend().cluster);
  return control;
}

void roll_back_abandoned_job(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::Control control = job::ControlObject(coordinator.get_store(), job.get_location())
                                   .require_phase(Phase::kAbandoned, Phase::kAbandoned);
  if (control.has_client_writes || job.query_stale_reason()) {
    visit_planned_objects(coordinator, "invalidate", WriteMode::kInvalidate, Phase::kAbandoned);
  } else {
    visit_planned_objects(coordinator, "roll_back", WriteMode::kRollBack, Phase::kAbandoned);
  }
}

}  // namespace nsrebuild::recovery
