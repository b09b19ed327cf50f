#include "recovery/undo.h"

#include <fmt/format.h>

#include "job/staleness.h"
#include "job/writer_registry.h"
#include "publish/mds_interlock.h"
#include "publish/mount_lease.h"
#include "publish/move_log.h"
#include "publish/replay_block.h"
#include "recovery/inherited_evidence.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;
using publish::WriteMode;

constexpr char kPhase[] = "undo";
constexpr std::string_view kCheckCountValue = "undo_check_count";
constexpr std::string_view kWritersFencedValue = "publishers_fenced";

void visit_dataset(engine::StageRunner& runner, const std::string& name, std::string_view dataset,
                   publish::ObjectStage stage) {
  stage.dataset = dataset;
  publish::run_object_stage(runner, fmt::format("{}.{}", name, dataset), kPhase, stage);
}

[[noreturn]] void refuse_undo(std::string_view reason) {
  throw Error(fmt::format("cannot undo: {}", reason), ExitCode::kRefused);
}

void require_no_client_writes(const job::Control& control) {
  if (control.has_client_writes) refuse_undo("a client has written through `nsrebuild mount --read-write`");
}

std::string describe_return_to_service(const job::RecoveryJob& job) {
  store::FilesystemInfo filesystem;
  try {
    filesystem = require_preconditions(job, Action::kSkipRepair);
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kRefused) throw;
    return fmt::format("Start no MDS: {}.", error.what());
  }
  std::string commands;
  for (const store::Rank rank : filesystem.damaged_ranks)
    commands += fmt::format("\n  ceph mds repaired {}:{}", filesystem.name, rank);
  if (filesystem.max_mds == 0) commands += fmt::format("\n  ceph fs set {} down false", filesystem.name);
  if (!filesystem.joinable) commands += fmt::format("\n  ceph fs set {} joinable true", filesystem.name);
  return commands.empty() ? "The filesystem is joinable."
                          : "To return the filesystem to service without a repair:" + commands;
}

// A clean stop leaves an empty journal, which rank 0 rejects if it has to replay it.
void require_usable_prior_journal(const job::RecoveryJob& job) {
  if (!std::ranges::binary_search(job.get_parameters().settings.inactive_ranks, 0U) ||
      job::require_not_stale(job).in_ranks.empty())
    return;
  refuse_undo(fmt::format(
      "rank 0 is no longer stopped, and cannot replay its prior journal; run `nsrebuild recover{}`",
      job.format_options()));
}

void revert_publication(engine::Coordinator& coordinator, const job::RecoveryJob& job, Phase initial_phase) {
  require_preconditions(job, Action::kUndo);
  if (job::is_final_phase(initial_phase)) {
    refuse_undo(fmt::format("job {} is {}; `nsrebuild recover` starts a new one", job.get_number(),
                            job::get_phase_name(initial_phase)));
  }
  // A job of format 1 has published without a move log.
  publish::write_move_log(coordinator, job, kPhase);
  if (initial_phase != Phase::kUndoing) {
    // Another program may have written since an interrupted check, so its commits do not count.
    const uint64_t attempt = coordinator.increment_value(kCheckCountValue);
    visit_planned_objects(coordinator, attempt == 1 ? "check_undo" : fmt::format("check_undo.{}", attempt),
                          WriteMode::kCheckRevert, initial_phase);
  }
  job::disable_joinable(coordinator, job);
  if (initial_phase != Phase::kUndoing) require_usable_prior_journal(job);
  const job::ControlObject control_object(coordinator.get_store(), job.get_location());
  control_object.update_control([&](job::Control& control) {
    require_no_client_writes(control);
    if (control.phase != Phase::kUndoing) job::require_phase(control, initial_phase, initial_phase);
    control.interrupt_repair(Phase::kUndoing);
  });
  publish::revoke_mount_lease(job);
  restore_planned_objects(coordinator, job, "undo", WriteMode::kRevert, Phase::kUndoing);
  restore_interlock(coordinator, job::make_driver_writer(coordinator, job, Phase::kUndoing));
  job::disable_joinable(coordinator, job);
  control_object.advance_phase(Phase::kUndoing, Phase::kUndone);
}

// A mount of format 1 sets no interlock, and an operator who cannot undo its writes may go on to start an
// MDS.
void protect_earlier_mount_writes(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::Control control = job.get_control_object().read_control();
  if (job.get_parameters().format_version > 1 || !control.has_client_writes ||
      control.phase >= Phase::kRepaired || job.query_stale_reason()) {
    return;
  }
  publish::set_mds_interlock(job::make_driver_writer(coordinator, job, control.phase));
}

}  // namespace

void require_undoable_job(const job::RecoveryJob& job) {
  const job::Control control = job.get_control_object().read_control();
  if (job.get_parameters().format_version > 1)
    require_no_client_writes(control);  // See protect_earlier_mount_writes.
  if (!control.has_writes() || control.has_client_writes || control.phase == Phase::kUndone) return;
  if (const auto reason = job.query_stale_reason()) refuse_undo(*reason);
}

std::string undo_job(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control_object(coordinator.get_store(), job.get_location());
  protect_earlier_mount_writes(coordinator, job);
  const job::Control control = control_object.update_control([](job::Control& current) {
    require_no_client_writes(current);
    if (!current.has_writes()) current.phase = Phase::kRetired;
  });
  std::string_view outcome = "Restored the prior contents of every object.";
  if (!control.has_writes()) {
    publish::revoke_mount_lease(job);
    outcome = "The job has not changed the filesystem, and is abandoned.";
  } else if (control.phase == Phase::kUndone) {
    outcome = "The job is already undone.";
  } else {
    revert_publication(coordinator, job, control.phase);
  }
  job.release_state_pointer();
  return fmt::format("{}\n{}", outcome, describe_return_to_service(job));
}

void visit_planned_objects(engine::StageRunner& runner, const std::string& name, WriteMode mode,
                           Phase required_phase) {
  for (const std::string_view dataset : {publish::kSystemChangesDataset, plan::kObjectChangesDataset})
    visit_dataset(runner, name, dataset, {.mode = mode, .required_phase = required_phase});
}

// The order is the reverse of publication: the journals are evidence for a tree that is only partly restored.
void restore_planned_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                             const std::string& name, WriteMode mode, Phase required_phase) {
  // No version guards the exclusive create of a paused publisher. Later registrations are those of these
  // stages.
  coordinator.memoize_value(kWritersFencedValue, [&] {
    job::blocklist_registered_writers(job, job.get_number());
    return "1";
  });
  const job::FilesystemWriter writer = job::make_driver_writer(coordinator, job, required_phase);
  publish::hold_mds_interlock(writer);
  publish::block_journal_replay(writer, /*creates_pointers=*/false);
  visit_dataset(coordinator, name + ".logs", publish::kSystemChangesDataset,
                {.mode = mode, .required_phase = required_phase, .scope = publish::ObjectScope::kLogs});
  visit_dataset(coordinator, name, publish::kSystemChangesDataset,
                {.mode = mode, .required_phase = required_phase});
  job::ControlObject(coordinator.get_store(), job.get_location()).update_control([&](job::Control& control) {
    job::require_phase(control, required_phase, required_phase);
    control.has_complete_tree = false;
    // It discards the commits, since the job may be retired with a committed directory half restored.
    control.commit_bands.clear();
  });
  publish::run_object_passes(coordinator, publish::make_object_stage_spec(
                                              fmt::format("{}.{}", name, plan::kObjectChangesDataset), kPhase,
                                              {.dataset = std::string(plan::kObjectChangesDataset),
                                               .mode = mode,
                                               .required_phase = required_phase}));
}

void restore_interlock(engine::DatasetReader& datasets, const job::FilesystemWriter& writer,
                       bool keeps_interlock) {
  if (!keeps_interlock && list_required_predecessors(writer.get_job()).empty())
    publish::unblock_journal_replay(writer);
  publish::restore_session_maps(writer, datasets, keeps_interlock);
}

}  // namespace nsrebuild::recovery
