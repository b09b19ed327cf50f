#include "recovery/cleanup.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/deleted_job_clients.h"
#include "engine/state/job_salvage.h"
#include "job/job_owner.h"
#include "publish/mount_lease.h"
#include "recovery/inherited/deleted_job_writers.h"
#include "recovery/lost_job_objects.h"
#include "recovery/rank_registration.h"
#include "recovery/read_only_rank.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

// Reads only control objects, so it includes a job that has lost its job object.
std::optional<uint64_t> find_finished_successor(const job::RecoveryJob& job) {
  const uint64_t last_number = job.get_counter().read_number();
  for (uint64_t number = job.get_number() + 1; number <= last_number; ++number) {
    const job::ControlObject control_object(job.get_store(), job.get_counter().get_job_location(number));
    if (control_object.read_control().has_ended_incident()) return number;
  }
  return std::nullopt;
}

// `report`, `explain` and `restore-attributes` of the finished job `successor_number` read the losses of
// `job`.
void require_no_inherited_losses(const job::RecoveryJob& job, uint64_t successor_number) {
  bool has_losses = false;
  try {
    if (!job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), successor_number)) return;
    has_losses = std::ranges::any_of(
        job.read_plan_summary().value_or(plan::PlanSummary{}).finding_counts, [](const auto& entry) {
          return audit::get_finding_info(entry.first).severity != audit::Severity::kRepaired;
        });
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    spdlog::debug("no command can read the losses of job {}: {}", job.get_number(), error.what());
  }
  if (!has_losses) return;
  throw Error(fmt::format("job {0} has losses that job {1} includes in its answers; delete that one first, "
                          "with `nsrebuild cleanup --job {1}`, or add --discard-audit-log",
                          job.get_number(), successor_number),
              ExitCode::kRefused);
}

[[noreturn]] void refuse_required_job(const job::RecoveryJob& job, const job::Control& control,
                                      bool is_stale) {
  const bool is_resumable = !is_stale && !job::is_final_phase(control.phase);
  const bool is_publishable = job.get_parameters().has_current_planner();
  const std::string remedy =
      !is_resumable
          ? "the partly repaired filesystem depends on it until `nsrebuild recover` has finished a later job"
      : control.phase == Phase::kUndoing ? "finish it with `nsrebuild undo`"
      : !is_publishable ? fmt::format("replace it with `nsrebuild recover --restart{}`", job.format_options())
      : control.has_client_writes ? "finish it with `nsrebuild publish`"
                                  : "finish it with `nsrebuild publish` or `nsrebuild undo`";
  throw Error(fmt::format("job {} is in phase '{}'; {}", job.get_number(), job::get_phase_name(control.phase),
                          remedy),
              ExitCode::kRefused);
}

void require_exported_audit_log(const job::RecoveryJob& job, const job::Control& control) {
  if (control.is_audit_exported) return;
  if (!control.has_writes() && job.read_plan_summary().value_or(plan::PlanSummary{}).finding_counts.empty())
    return;
  throw Error(fmt::format("the audit log of job {0} has not been exported; run `nsrebuild audit --fs {1} "
                          "--job {0} > FILE`, or add --discard-audit-log",
                          job.get_number(), job.get_parameters().filesystem_name),
              ExitCode::kRefused);
}

void release_job(job::Control& control) {
  control.phase = Phase::kRetired;
  control.holds_evidence = false;
}

// Reads only control objects, so it includes a job that has lost its job object.
void release_predecessors(const job::RecoveryJob& job) {
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    const job::ControlObject control_object(job.get_store(), job.get_counter().get_job_location(number));
    const job::Control control = control_object.read_control();
    if (control.has_ended_incident()) break;
    if (control.may_hold_evidence()) control_object.update_control(release_job);
  }
}

// Afterwards the job writes nothing, and no other job reads it.
void prepare_deletion(const job::RecoveryJob& job, bool discards_audit_log) {
  const job::ControlObject control_object = job.get_control_object();
  store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  // An MDS that holds a rank behind the interlock has served nothing.
  if (!filesystem.up_ranks.empty() && job.holds_interlock()) filesystem.up_ranks.clear();
  const bool is_stale = job.find_stale_reason(filesystem).has_value();
  const bool has_mds_started = !filesystem.up_ranks.empty() || job.has_mds_run(filesystem);
  const std::optional<uint64_t> successor_number = find_finished_successor(job);
  const job::Control checked = control_object.update_control([&](job::Control& control) {
    if (control.phase == Phase::kActivating &&
        (RankRegistration::is_pending(job) || is_root_rank_read_only(job))) {
      throw Error(fmt::format("job {} has not registered all ranks that the MDS map lacked; finish it with "
                              "`nsrebuild recover`",
                              job.get_number()),
                  ExitCode::kRefused);
    }
    if (is_stale && (control.phase == Phase::kRepaired || control.phase == Phase::kActivating))
      control.finish_stale_repair(has_mds_started);
    const bool is_unfinished = control.has_writes() && !job::is_final_phase(control.phase);
    if ((is_unfinished || control.may_hold_evidence()) && !successor_number)
      refuse_required_job(job, control, is_stale);
    if (control.may_hold_evidence() && !discards_audit_log)
      require_no_inherited_losses(job, *successor_number);
    if (!discards_audit_log) require_exported_audit_log(job, control);
    if (control.phase != Phase::kFinished) release_job(control);
  });
  if (checked.phase == Phase::kFinished) {
    // Only this job shows that they are no longer required.
    release_predecessors(job);
    control_object.update_control(release_job);
  }
}

bool may_be_scanning(const job::RecoveryJob& job) {
  const job::Control control = job.get_control_object().read_control();
  return !control.has_writes() && control.phase == Phase::kPlanning &&
         job.get_engine_job().get_status().state == engine::RequestState::kRunning;
}

}  // namespace

void salvage_superseded_jobs(const job::Backend& backend, const job::JobCounter& counter) {
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(counter.get_filesystem_name());
  bool is_superseded = false;
  for (uint64_t number = counter.read_number(); number > 0; --number) {
    const engine::JobLocation location = counter.get_job_location(number);
    const job::ControlObject control_object(counter.get_store(), location);
    if (is_superseded) {
      control_object.replace_corrupt_record({.phase = Phase::kRetired, .has_started_publication = true});
      engine::salvage_job(
          counter.get_store(), location, backend.runtime, /*checks_log=*/false,
          [&] { return rebuild_job_parameters(backend, filesystem, location); }, [] {});
    } else if (!control_object.is_record_corrupt() && control_object.read_control().has_ended_incident()) {
      const auto job = job::RecoveryJob::find_by_number(backend, counter, number);
      if (job) job::require_own_job(*job, filesystem);
      is_superseded = job.has_value();
    }
  }
}

void clean_up_job(const job::RecoveryJob& job, bool discards_audit_log, const engine::WorkerOptions& worker) {
  if (may_be_scanning(job)) {
    // The engine refuses a request while another one has a live coordinator, and starts no other request
    // during this one. No agent has this build id.
    const auto driver = [job, discards_audit_log](engine::Coordinator&, std::string_view) {
      prepare_deletion(job, discards_audit_log);
      return "";
    };
    job.get_engine_job().run_request({.driver = driver, .build_id = "cleanup"}, "cleanup", worker);
  } else {
    prepare_deletion(job, discards_audit_log);
  }
  publish::revoke_mount_lease(job);
  admin::store_clients_of_deleted_job(job);
  store_writers_of_deleted_job(job);
  job.delete_state();
}

}  // namespace nsrebuild::recovery
