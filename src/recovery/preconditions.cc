#include "recovery/preconditions.h"

#include <fmt/format.h>

#include "admin/access_checks.h"
#include "admin/ambiguous_clients.h"
#include "admin/blocklist_check.h"
#include "admin/pool_conditions.h"
#include "job/staleness.h"
#include "publish/mds_interlock.h"
#include "recovery/inherited_evidence.h"
#include "recovery/outside_writes.h"
#include "recovery/rank_registration.h"
#include "recovery/read_only_rank.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

[[noreturn]] void refuse(const std::string& message) { throw Error(message, ExitCode::kRefused); }

// A job without a plan cannot have written, and stores the pointer itself before it does.
std::optional<job::RecoveryJob> find_unfinished_job(const job::Backend& backend,
                                                    const job::JobCounter& counter) {
  for (const job::RecoveryJob& job : job::RecoveryJob::list_jobs(backend, counter)) {
    const job::Control control = job.get_control_object().read_control();
    if (control.phase == Phase::kFinished) break;
    const bool may_write =
        !job::is_final_phase(control.phase) && job.get_engine_job().get_value(job::kPlanValue);
    if (may_write || control.may_hold_evidence()) return job;
  }
  return std::nullopt;
}

bool has_ended(const job::Control& control) {
  return job::is_final_phase(control.phase) && control.phase != Phase::kAbandoned;
}

// The pointer changes by compare-and-swap, so of two jobs in different series only one gets to write.
void require_only_unfinished_job(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem,
                                 bool stores_pointer) {
  const job::JobSeries series = job.get_counter().get_series();
  while (true) {
    const job::StatePointer pointer(job.get_backend(), filesystem.metadata_pool);
    require_no_unfinished_job_elsewhere(job.get_backend(), filesystem, pointer, series);
    if (!stores_pointer) return;
    // It is read after the pointer's version, because another process may have finished the job meanwhile.
    const job::Control control = job.get_control_object().read_control();
    if (has_ended(control) || (control.has_writes() && pointer.get_series() == series)) return;
    if (pointer.store_series(series)) return;
  }
}

void require_open_job(const job::RecoveryJob& job, const job::Control& control) {
  if (control.phase == Phase::kFinished)
    refuse(fmt::format("another command has ended job {} in the meantime", job.get_number()));
  job::require_phase(control, Phase::kPlanning, Phase::kActivating);
}

// A rank that is damaged or a filesystem that is not joinable is the job's to release only while no MDS has
// stopped. Afterwards it is a new failure, or the operator's command.
void require_no_new_failure(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem,
                            Action action) {
  if (filesystem.id != job.get_parameters().filesystem_id)
    job::throw_stale_job(job, job.find_stale_reason(filesystem).value());
  if (filesystem.are_all_ranks_active() ||
      !job::has_mds_stopped(filesystem, job.get_parameters().last_failure_id))
    return;
  if (!filesystem.damaged_ranks.empty() &&
      (action == Action::kAwaitMds || !has_failed_read_only_start(job, filesystem))) {
    throw Error(fmt::format("an MDS marked rank {} damaged after the repair; its log names the cause",
                            *filesystem.damaged_ranks.begin()));
  }
  if (!filesystem.joinable)
    throw Error("the filesystem was stopped again before all of its ranks were active");
}

void require_current_plan(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (const auto reason = job.find_stale_reason(filesystem)) job::throw_stale_job(job, *reason);
  // The plan does not show whether a rule that was corrected since has applied.
  if (job.get_parameters().format_version < job::kJobFormatVersion) {
    refuse(fmt::format(
        "job {} was planned by an earlier release, whose rules could give a wrong tree; replace it "
        "with `nsrebuild recover --restart`",
        job.get_number()));
  }
}

void require_no_outside_write_seen(const job::RecoveryJob& job, Action action,
                                   engine::Coordinator* coordinator) {
  // The scan ends with a comparison of its own.
  if (coordinator != nullptr && coordinator->get_value(job::kPlanValue)) {
    // Reopening follows a comparison of all pools. Its last step has no checkpoint, so a whole comparison
    // before each attempt would keep it from ending under repeated faults.
    const bool is_reopening = job.get_control_object().read_control().phase == Phase::kReopening;
    require_no_outside_write(*coordinator, job, action == Action::kContinueSubtree || is_reopening);
  } else if (const auto reason = read_outside_write(job)) {
    job::throw_stale_job(job, *reason);
  }
}

void require_no_interlock(const job::RecoveryJob& job) {
  if (!publish::has_mds_interlock(job)) return;
  refuse("the journals are older than the writes of a recovery mount; run `nsrebuild recover --restart`");
}

void require_protected_registration(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (filesystem.count_registered_ranks() >= count_required_ranks(job) || has_read_only_header(job)) return;
  refuse(
      "the MDS map lacks ranks, and rank 0 would accept writes before they are registered; run `ceph fs "
      "fail` and then `nsrebuild recover --restart`");
}

void require_usable_without_repair(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (const auto predecessors = list_required_predecessors(job); !predecessors.empty()) {
    refuse(fmt::format("job {} has left the filesystem partly repaired; run `nsrebuild recover`",
                       predecessors.front().get_number()));
  }
  if (filesystem.count_registered_ranks() < count_required_ranks(job)) {
    refuse(
        fmt::format("the MDS map lacks rank {}, which would overwrite its old files once max_mds is raised; "
                    "run `nsrebuild recover`, which registers it",
                    filesystem.count_registered_ranks()));
  }
  if (has_read_only_header(job))
    refuse("an earlier job has not finished registering ranks; run `nsrebuild recover`");
}

}  // namespace

void require_no_unfinished_job_elsewhere(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                         const job::StatePointer& pointer,
                                         const std::optional<job::JobSeries>& series) {
  if (!pointer.get_series() || pointer.get_series() == series) return;
  const std::optional<store::PoolInfo> pool =
      job::find_state_pool(backend, filesystem, *pointer.get_series());
  if (!pool) return;
  const std::optional<job::RecoveryJob> unfinished =
      admin::require_capability(admin::format_pool_capability(pool->name), [&] {
        return find_unfinished_job(backend, {backend, *pointer.get_series(), filesystem.name});
      });
  if (!unfinished) return;
  const bool is_partly_undone = unfinished->get_control_object().read_control().phase == Phase::kUndoing;
  // In one pool, the job of the current filesystem id hides the other one until it has ended.
  const bool is_hidden = series && series->state_pool == pool->id;
  refuse(
      fmt::format("filesystem '{}' has the unfinished job {} in pool '{}'; {}run `nsrebuild recover "
                  "--state-pool {}{}`",
                  filesystem.name, unfinished->get_number(), pool->name,
                  is_hidden ? "abandon the newer job with `nsrebuild undo`, and then " : "", pool->name,
                  is_partly_undone ? " --restart" : ""));
}

store::FilesystemInfo require_preconditions(const job::RecoveryJob& job, Action action,
                                            engine::Coordinator* coordinator) {
  const job::Control control = job.get_control_object().read_control();
  store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  const bool is_repair =
      action != Action::kUndo && action != Action::kRetire && action != Action::kSkipRepair;
  const bool is_read_only = action == Action::kInspect || action == Action::kSkipRepair;
  const bool may_write = !is_read_only && !has_ended(control);

  if (is_repair) {
    require_open_job(job, control);
    if (control.phase == Phase::kActivating) {
      require_no_new_failure(job, filesystem, action);
    } else {
      require_current_plan(job, filesystem);
    }
  } else if (action == Action::kUndo) {
    if (const auto reason = job.find_stale_reason(filesystem)) refuse("cannot undo: " + *reason);
  }
  if (action == Action::kAwaitMds || action == Action::kAwaitFirstStart) return filesystem;

  if (is_repair && control.phase < Phase::kActivating)
    admin::require_exclusive_pools(job.get_backend(), filesystem);
  if (action == Action::kWrite && !control.has_writes()) admin::require_consistent_pgs(job, filesystem);

  require_only_unfinished_job(job, filesystem,
                              may_write && action != Action::kContinue && action != Action::kContinueSubtree);
  // A former client may have written while its entry was missing, so the comparison follows.
  if (may_write) admin::restore_blocklist(job, filesystem);
  if (is_repair) require_no_outside_write_seen(job, action, coordinator);

  if (action == Action::kStartMds) require_protected_registration(job, filesystem);
  if (action == Action::kSkipRepair) require_usable_without_repair(job, filesystem);
  if (action == Action::kSkipRepair || action == Action::kStartMds) require_no_interlock(job);
  if (action == Action::kStartMds) require_max_mds_command(job, filesystem);
  if (action == Action::kStartMds && control.phase < Phase::kActivating) admin::require_client_answer(job);
  return filesystem;
}

void require_write_preconditions(const job::RecoveryJob& job) { require_preconditions(job, Action::kWrite); }

}  // namespace nsrebuild::recovery
