#include "recovery/abandon.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "engine/runs/run.h"
#include "engine/state/job_salvage.h"
#include "job/writer_registry.h"
#include "mount/write_log.h"
#include "publish/log_reset.h"
#include "publish/mds_interlock.h"
#include "publish/mount_lease.h"
#include "publish/move_log.h"
#include "publish/object_stage.h"
#include "publish/view_switch.h"
#include "recovery/undo.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr char kPhase[] = "undo";
constexpr char kCheckFunction[] = "check_undo_images";
constexpr char kCountFunction[] = "count_unfinished_moves";
constexpr std::string_view kAttemptCountValue = "retirement_attempt_count";
constexpr char kMovesCounter[] = "moves";

void check_undo_images(engine::TaskContext& context) {
  for (const std::string_view dataset : {publish::kSystemChangesDataset, plan::kObjectChangesDataset}) {
    const auto cursor = context.open_cursor(dataset, context.get_range());
    while (cursor->is_valid()) cursor->advance();
  }
}

// The engine may merge the undo images first. It recomputes a damaged run of that merge.
bool are_undo_images_readable(engine::Coordinator& coordinator, uint64_t attempt) {
  try {
    coordinator.run_stage(
        {.name = fmt::format("{}.{}", kCheckFunction, attempt),
         .function = kCheckFunction,
         .progress_label = kPhase,
         .inputs = {std::string(publish::kSystemChangesDataset), std::string(plan::kObjectChangesDataset)},
         .record_cost_us = 2});
    return true;
  } catch (const engine::CorruptRunError& error) {
    if (!coordinator.is_run_sealed(error.get_run_id())) throw;
    return false;
  }
}

// A rollback around such an insertion could give its inode a second primary dentry.
bool has_irreversible_insertions(engine::StageRunner& runner, uint64_t attempt,
                                 publish::ObjectScope scope = publish::ObjectScope::kAll) {
  return publish::run_object_stage(runner, fmt::format("check_roll_back.{}", attempt), kPhase,
                                   {.dataset = std::string(plan::kObjectChangesDataset),
                                    .mode = publish::WriteMode::kCheckRollBack,
                                    .scope = scope}) > 0;
}

// No mount has shown the writes of a publication that ended before its view switch. They can have any part of
// an inode's repair, which the next job would take for the work of an MDS. Requires readable undo images, and
// that no MDS has run.
void roll_back_unswitched_directories(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                      const job::Control& control, uint64_t attempt) {
  constexpr publish::ObjectScope kScope = publish::ObjectScope::kUnswitched;
  if (control.has_complete_tree || !publish::are_switched_directories_written(job) ||
      publish::read_switched_directories(job).has_all || publish::has_modified_logs(job) ||
      has_irreversible_insertions(coordinator, attempt, kScope)) {
    return;
  }
  job::disable_joinable(coordinator, job);
  // No version guards the exclusive create of a paused publisher.
  coordinator.memoize_value("publishers_fenced", [&] {
    job::blocklist_registered_writers(job, job.get_number());
    return "1";
  });
  publish::run_object_passes(
      coordinator, publish::make_object_stage_spec("roll_back_unswitched", kPhase,
                                                   {.dataset = std::string(plan::kObjectChangesDataset),
                                                    .mode = publish::WriteMode::kRollBack,
                                                    .required_phase = Phase::kAbandoned,
                                                    .scope = kScope}));
}

void count_shard_moves(engine::TaskContext& context) {
  publish::for_each_unfinished_move(
      context.get_store(), deserialize<store::PoolId>(context.get_stage_parameters()),
      deserialize<store::ObjectId>(context.get_task_parameters()),
      [&](const publish::Move& move) { context.add_counter(kMovesCounter, move.source ? 1 : 0); });
}

uint64_t count_unfinished_moves(engine::StageRunner& runner, const job::RecoveryJob& job, uint64_t attempt) {
  engine::StageSpec stage{.name = fmt::format("{}.{}", kCountFunction, attempt),
                          .function = kCountFunction,
                          .progress_label = kPhase,
                          .parameters = serialize(job.get_parameters().settings.metadata_pool)};
  for (const store::ObjectId& shard : publish::list_move_log_shards(job))
    stage.tasks.push_back({serialize(shard), {0, 0}, "", "object " + shard.name});
  return runner.run_stage(stage).counters[kMovesCounter];
}

// The `cleanup` of format 1 deleted a finished job without releasing the jobs that it had replaced. Clients
// have changed their inodes since.
bool is_outlived(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  return job.get_parameters().format_version == 1 && !job.is_newest() && job.has_mds_run(filesystem) &&
         !job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), job.get_number() + 1);
}

// `filesystem` is the MDS map by which the caller has decided whether an MDS has run.
void complete_partial_writes(const job::RecoveryJob& job, const job::Control& control,
                             const store::FilesystemInfo& filesystem) {
  const job::FilesystemWriter writer(job, [&](const job::Control& current) {
    job::require_phase(current, Phase::kAbandoned, Phase::kAbandoned);
    const store::FilesystemInfo latest = job.get_backend().cluster.get_filesystem(filesystem.name);
    if (latest.up_ranks.empty() && latest.last_failure_id == filesystem.last_failure_id) return;
    throw Error(
        fmt::format("an MDS started while job {0} was being replaced; run `ceph fs fail {1}` and then "
                    "`nsrebuild recover --fs {1}`",
                    job.get_number(), filesystem.name),
        ExitCode::kRefused);
  });
  if (job.get_parameters().format_version < 3) publish::set_mds_interlock(writer);
  if (control.has_client_writes)
    mount::replay_write_log(writer,
                            job.find_stale_reason(filesystem) && publish::may_have_served_clients(job));
  if (control.has_complete_tree) publish::complete_log_reset(writer);
}

}  // namespace

void register_abandon_tasks(engine::TaskRegistry& registry) {
  registry[kCheckFunction] = check_undo_images;
  registry[kCountFunction] = count_shard_moves;
}

job::Control mark_abandoned(const job::RecoveryJob& job, Phase observed_phase) {
  job::Control control = job.get_control_object().update_control([&](job::Control& current) {
    if (current.phase == Phase::kRetired) return;
    if (current.phase > Phase::kReopening && current.phase != observed_phase &&
        current.phase != Phase::kAbandoned) {
      throw Error(fmt::format("another command has taken job {} to phase '{}' in the meantime",
                              job.get_number(), job::get_phase_name(current.phase)),
                  ExitCode::kRefused);
    }
    current.interrupt_repair(current.has_writes() ? Phase::kAbandoned : Phase::kRetired);
  });
  publish::revoke_mount_lease(job);
  return control;
}

void retire_abandoned_job(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control_object(coordinator.get_store(), job.get_location());
  const job::Control control = control_object.require_phase(Phase::kAbandoned, Phase::kRetired);
  // The plan and the filesystem may change between attempts, so each attempt checks them in new stages.
  const uint64_t attempt = coordinator.increment_value(kAttemptCountValue);
  if (control.phase == Phase::kRetired) {
    if (!control.holds_evidence || !control.has_started_publication) return;
    // Its stages are complete, but a request sees their runs only after it has passed them.
    publish::write_move_log(coordinator, job, kPhase);
    publish::rewrite_move_log(coordinator, job, kPhase, attempt);
    return;
  }
  const bool has_lost_plan = coordinator.get_value(engine::kLostLogValue) ||
                             (control.has_started_publication && !coordinator.get_value(job::kPlanValue));
  const bool is_readable = !has_lost_plan && are_undo_images_readable(coordinator, attempt);
  // A job of format 1 has published without a move log.
  if (control.has_started_publication) {
    publish::write_move_log(coordinator, job, kPhase, !is_readable);
    publish::rewrite_move_log(coordinator, job, kPhase, attempt);
  }
  if (is_readable) publish::record_log_reset(coordinator, job, kPhase);

  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  std::optional<std::string> keep_reason = job.find_stale_reason(filesystem);
  if (control.has_client_writes) keep_reason = "a client has written through `nsrebuild mount`";
  if (!is_readable) keep_reason = "its undo images are damaged";
  if (!keep_reason && publish::has_modified_logs(job))
    keep_reason = "another program has written to a journal or purge queue";
  if (!keep_reason && has_irreversible_insertions(coordinator, attempt))
    keep_reason = "another program has written to a dirfrag in which the job has linked an inode";
  // Format 1 created a successor without retiring the job. The filesystem then belongs to the successor.
  const bool may_write = job.is_newest();
  const bool rolls_back = may_write && !keep_reason;
  if (rolls_back) {
    spdlog::info("job {} is abandoned, and its writes are rolled back", job.get_number());
    job::disable_joinable(coordinator, job);
    restore_planned_objects(coordinator, job, "roll_back", publish::WriteMode::kRollBack, Phase::kAbandoned);
  } else if (may_write) {
    spdlog::warn(
        "job {0} is abandoned, but its writes stay: {1}. `nsrebuild audit --job {0}` has their findings",
        job.get_number(), *keep_reason);
    complete_partial_writes(job, control, filesystem);
    if (is_readable && control.has_client_writes && !job.find_stale_reason(filesystem))
      roll_back_unswitched_directories(coordinator, job, control, attempt);
    if (is_readable)
      visit_planned_objects(coordinator, "invalidate", publish::WriteMode::kInvalidate, Phase::kAbandoned);
  }

  const bool holds_evidence =
      control.has_client_writes || (may_write && keep_reason) ||
      (!is_outlived(job, filesystem) && count_unfinished_moves(coordinator, job, attempt) > 0);
  // An MDS would not see an inode that the rollback has left in transit.
  if (rolls_back)
    restore_interlock(coordinator, job::make_driver_writer(coordinator, job, Phase::kAbandoned),
                      /*keeps_interlock=*/holds_evidence);
  control_object.update_control([&](job::Control& current) {
    if (current.phase == Phase::kAbandoned) {
      current.holds_evidence = holds_evidence;
      current.has_partial_publication = keep_reason && is_readable;
    }
    current.phase = Phase::kRetired;
  });
}

}  // namespace nsrebuild::recovery
