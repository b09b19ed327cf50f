// Decides between resuming a job and creating one. The command may be frozen at any point while another one
// recovers the filesystem, so nothing here changes the MDS map or the blocklist of its clients.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/job_scope.h"
#include "admin/pool_conditions.h"
#include "admin/pool_snapshots.h"
#include "admin/preconditions.h"
#include "engine/state/job_object.h"
#include "engine/state/job_salvage.h"
#include "job/job_owner.h"
#include "job/lost_state_pointer.h"
#include "job/staleness.h"
#include "recovery/abandon.h"
#include "recovery/inherited_evidence.h"
#include "recovery/job_preconditions.h"
#include "recovery/lost_job_objects.h"
#include "recovery/outside_writes.h"
#include "recovery/rank_registration.h"
#include "recovery/read_only_rank.h"
#include "recovery/recovery.h"
#include "recovery/scratch_data.h"
#include "scan/device_client.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

// A filesystem's latest job, as this command found it.
struct PreviousJob {
  job::RecoveryJob job;
  Phase phase = Phase::kPlanning;
  std::optional<std::string> stale_reason;

  bool may_be_stale(const store::FilesystemInfo& filesystem) const {
    return !job::is_final_phase(phase) && (phase != Phase::kActivating || filesystem.up_ranks.empty());
  }
  bool is_unfinished() const { return !job::is_final_phase(phase) && !stale_reason; }
};

// A job with corrupt keys can run no request, not even its retirement. The log of an ended job is not needed.
void salvage_damaged_jobs(const job::Backend& backend, const job::JobCounter& counter,
                          const store::FilesystemInfo& filesystem) {
  for (uint64_t number = counter.read_number(); number > 0; --number) {
    const engine::JobLocation location = counter.get_job_location(number);
    const job::ControlObject control_object(counter.get_store(), location);
    const Phase phase = control_object.read_control().phase;
    const bool checks_log = !job::is_final_phase(phase) || phase == Phase::kAbandoned;
    const auto rebuild_parameters = [&] { return rebuild_job_parameters(backend, filesystem, location); };
    engine::salvage_job(counter.get_store(), location, backend.runtime, checks_log, rebuild_parameters, [&] {
      admin::require_stopped(filesystem);
      control_object.update_control([](job::Control& control) {
        if (!job::is_final_phase(control.phase))
          control.interrupt_repair(control.has_writes() ? Phase::kAbandoned : Phase::kRetired);
      });
    });
  }
}

// Whether MDS daemons have completed an interrupted activation, and one has failed since. A command then
// concerns a later incident.
bool has_outlived_activation(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  return filesystem.are_all_ranks_active() && job.has_mds_run(filesystem) &&
         !RankRegistration::is_pending(job) && !is_root_rank_read_only(job);
}

bool has_earlier_engine_format(const job::RecoveryJob& job) {
  const engine::JobContext context{job.get_store(), job.get_backend().runtime, job.get_location()};
  return engine::read_job_keys(context, {engine::kVersionKey})[engine::kVersionKey] ==
         engine::kEarlierEngineFormat;
}

// It changes nothing, and so finds no outside write.
std::optional<PreviousJob> read_previous_job(const job::Backend& backend, const job::JobCounter& counter,
                                             const store::FilesystemInfo& filesystem) {
  const std::vector<job::RecoveryJob> jobs = job::RecoveryJob::list_jobs(backend, counter);
  if (jobs.empty()) return std::nullopt;
  const job::RecoveryJob& job = jobs.front();
  job::require_own_job(job, filesystem);
  PreviousJob previous{job, job.get_control_object().read_control().phase};
  if (previous.may_be_stale(filesystem)) previous.stale_reason = job.find_stale_reason(filesystem);
  return previous;
}

std::optional<PreviousJob> find_previous_job(const job::Backend& backend, const job::JobCounter& counter,
                                             const store::FilesystemInfo& filesystem,
                                             const JobOptions& options) {
  restore_lost_job_objects(backend, counter, filesystem);
  if (options.restart) salvage_damaged_jobs(backend, counter, filesystem);
  std::optional<PreviousJob> found = read_previous_job(backend, counter, filesystem);
  if (!found) return std::nullopt;
  PreviousJob& previous = *found;
  const job::RecoveryJob& job = previous.job;
  if (previous.phase == Phase::kActivating && has_outlived_activation(job, filesystem))
    previous.phase = job.get_control_object().advance_phase(Phase::kActivating, Phase::kFinished).phase;
  if (!previous.may_be_stale(filesystem)) return previous;
  // --restart replaces the job anyway. An outside write then decides only whether a complete repair is kept.
  if (options.restart && previous.phase != Phase::kRepaired) return previous;
  // The repair of another planner may be faulty, so it is refused, and not kept without --restart.
  if (!options.restart && previous.phase == Phase::kRepaired && !job.get_parameters().has_current_planner())
    return previous;
  // The search is a request, after which the job's own release could not continue it.
  if (!options.restart && has_earlier_engine_format(job)) {
    if (!previous.stale_reason) previous.stale_reason = read_outside_write(job);
    return previous;
  }
  try {
    if (!previous.stale_reason) previous.stale_reason = find_outside_write(job, options.worker);
  } catch (const Error& error) {
    // The comparison reads runs of the job, and --restart is the remedy for damaged ones.
    if (!options.restart || error.get_exit_code() != ExitCode::kFailure) throw;
    spdlog::warn("{}", error.what());
  }
  return previous;
}

// An option that is omitted on resuming keeps its value.
void require_resumable(const PreviousJob& previous, const JobOptions& options) {
  const uint64_t number = previous.job.get_number();
  if (previous.phase == Phase::kUndoing) {
    throw Error(fmt::format("job {} is partly undone; `nsrebuild recover --restart{}` replaces it, or "
                            "`nsrebuild undo` finishes the undo",
                            number, previous.job.format_options()),
                ExitCode::kRefused);
  }
  // The request would refuse it too, but the job's own release could no longer open it then.
  if (previous.phase != Phase::kActivating) job::require_current_format(previous.job);
  const evidence::Settings& settings = previous.job.get_parameters().settings;
  const auto require_option = [&](bool is_given, bool is_stored, std::string_view name) {
    if (!is_given || is_stored) return;
    throw Error(
        fmt::format("unfinished job {} was started without {}; add --restart to replace it", number, name),
        ExitCode::kRefused);
  };
  require_option(options.prefer_dentries, settings.prefer_dentries, "--prefer-dentries");
  require_option(options.infer_owners, settings.infer_owners, "--infer-owners");
}

// Whether `job` has ended because it was stale or damaged. The command that ended it may have been refused or
// interrupted before it created the successor, so only stored state is used.
bool has_ended_by_fault(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  const engine::JobStatus status = job.get_engine_job().get_status();
  if (job.get_counter().read_number() != job.get_number() ||
      (status.request == "undo" && status.state == engine::RequestState::kSucceeded))
    return false;
  const job::ControlObject control_object = job.get_control_object();
  return !job.get_store().read_object({control_object.get_object_id()}).exists ||
         control_object.read_control().is_recreated || job.find_stale_reason(filesystem) ||
         read_outside_write(job);
}

// The command would have resumed the job, had it not become stale or damaged. After an MDS has run, the
// incident is new.
JobOptions inherit_options(const std::optional<PreviousJob>& previous,
                           const store::FilesystemInfo& filesystem, JobOptions options) {
  if (options.restart || !previous) return options;
  const evidence::Settings& settings = previous->job.get_parameters().settings;
  if ((!settings.prefer_dentries && !settings.infer_owners) || previous->job.has_mds_run(filesystem) ||
      !previous->job.get_parameters().has_current_planner() ||
      (!previous->stale_reason && !has_ended_by_fault(previous->job, filesystem)))
    return options;
  options.prefer_dentries |= settings.prefer_dentries;
  options.infer_owners |= settings.infer_owners;
  return options;
}

// Two commands that create a job at once get the same one.
void require_same_options(const job::RecoveryJob& job, const JobOptions& options) {
  const evidence::Settings& settings = job.get_parameters().settings;
  if (settings.prefer_dentries == options.prefer_dentries && settings.infer_owners == options.infer_owners)
    return;
  throw Error(
      fmt::format("another command has just started job {} with other options; add --restart to replace it",
                  job.get_number()),
      ExitCode::kRefused);
}

// An operator may be repeating a command that agents have finished, and must not stop the filesystem for it.
void require_stopped_after_job(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (filesystem.up_ranks.empty()) return;
  try {
    admin::require_stopped(filesystem);
  } catch (const Error& error) {
    throw Error(
        fmt::format("job {} has finished, and `nsrebuild status` shows its result. Only if there is new "
                    "damage: {}",
                    job.get_number(), error.what()),
        error.get_exit_code());
  }
}

void require_space(const admin::Preflight& preflight, const std::string& state_pool_name) {
  if (!preflight.lacks_space()) return;
  throw Error(
      fmt::format("state pool '{}' may fill its OSDs, which would block their other pools; name a pool with "
                  "more space in --state-pool, or add --ignore-space-estimate",
                  state_pool_name),
      ExitCode::kRefused);
}

void require_not_interrupted(const engine::WorkerOptions& worker) {
  if (worker.should_stop && worker.should_stop())
    throw Error("interrupted before the job started; repeat the command", ExitCode::kPaused);
}

// Any other request fails at its next check of the phase. An agent may just have taken it over from a killed
// command, so it is waited for.
void retire_job(const job::RecoveryJob& job, const engine::WorkerOptions& worker) {
  while (true) {
    try {
      run_request(job, {RequestKind::kAbandon}, worker);
      return;
    } catch (const Error& error) {
      if (error.get_exit_code() != ExitCode::kRefused ||
          job.get_control_object().read_control().phase != Phase::kAbandoned ||
          job.get_engine_job().get_status().request == "abandon") {
        throw;
      }
      spdlog::info("waiting for the running request of job {} to end", job.get_number());
    }
  }
}

void abandon_job(const PreviousJob& previous, const store::FilesystemInfo& filesystem,
                 const engine::WorkerOptions& worker) {
  const job::RecoveryJob& job = previous.job;
  if (previous.phase == Phase::kFinished || previous.phase == Phase::kUndone) return;
  // The keys that a later job stores must not hide that an MDS has run since this one.
  if (!job.holds_interlock())
    job.get_control_object().update_control([](job::Control& control) { control.holds_interlock = false; });
  if (previous.stale_reason) {
    spdlog::warn("job {} is stale and is replaced: {}", job.get_number(), *previous.stale_reason);
  }
  // A complete repair that something else has built on is kept.
  if (previous.stale_reason && (previous.phase == Phase::kRepaired || previous.phase == Phase::kActivating)) {
    const bool has_mds_run = job.has_mds_run(filesystem);
    job.get_control_object().update_control([&](job::Control& control) {
      job::require_phase(control, Phase::kRepaired, Phase::kFinished);
      if (control.phase != Phase::kFinished) control.finish_stale_repair(has_mds_run);
    });
    return;
  }
  if (mark_abandoned(job, previous.phase).phase == Phase::kAbandoned) retire_job(job, worker);
}

// No StatePointer names a job that has not written, so commands without --state-pool would still find it. The
// default pool may be full, down, forbidden or corrupt, which must not block a job in another pool.
void retire_job_in_default_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                store::PoolId state_pool) {
  const std::optional<store::PoolInfo> pool =
      backend.cluster.find_pool(job::JobSelector{filesystem.name}.get_state_pool_name());
  if (!pool || pool->id == state_pool) return;
  try {
    const job::JobCounter counter(backend, {pool->id, filesystem.id}, filesystem.name);
    const job::ControlObject control_object(counter.get_store(),
                                            counter.get_job_location(counter.read_number()));
    if (!counter.get_store().read_object({control_object.get_object_id()}).exists) return;
    control_object.update_control([](job::Control& control) {
      if (control.phase == Phase::kPlanning && !control.has_writes())
        control.interrupt_repair(Phase::kRetired);
    });
  } catch (const Error& error) {
    spdlog::warn("a job in pool '{}' is not replaced, so give --state-pool to every command: {}", pool->name,
                 error.what());
  }
}

// Format 1 left a replaced job in Phase::kAbandoned. Returns whether `previous` must be replaced too.
bool retire_predecessors(const PreviousJob& previous, const engine::WorkerOptions& worker) {
  if (previous.phase == Phase::kActivating || previous.phase == Phase::kFinished) return false;
  for (const job::RecoveryJob& predecessor : list_required_predecessors(previous.job)) {
    if (predecessor.get_control_object().read_control().phase == Phase::kAbandoned)
      run_request(predecessor, {RequestKind::kAbandon}, worker);
  }
  if (job::is_final_phase(previous.phase) || !ignores_predecessors(previous.job)) return false;
  spdlog::warn("job {} is replaced: its plan lacks inodes that an earlier job holds",
               previous.job.get_number());
  return true;
}

// Precedes the scan that reads the move logs of `newest_job` and its predecessors. Each log is used as it is
// stored if its job can run no request.
void restore_move_logs(const job::RecoveryJob& newest_job, const engine::WorkerOptions& worker) {
  if (newest_job.get_control_object().read_control().has_ended_incident()) return;
  std::vector<job::RecoveryJob> jobs = list_required_predecessors(newest_job);
  jobs.push_back(newest_job);
  for (const job::RecoveryJob& job : jobs) {
    const job::Control control = job.get_control_object().read_control();
    if (control.phase != Phase::kRetired || !control.holds_evidence || !control.has_started_publication)
      continue;
    try {
      run_request(job, {RequestKind::kAbandon}, worker);
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      if (error.get_exit_code() == ExitCode::kPaused) throw;
      spdlog::warn("the move log of job {} is used as it is stored: {}", job.get_number(), error.what());
    }
  }
}

job::JobParameters make_parameters(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                   const admin::Preflight& preflight, const JobOptions& options) {
  evidence::Settings settings = admin::query_job_scope(backend, filesystem);
  settings.prefer_dentries = options.prefer_dentries;
  settings.infer_owners = options.infer_owners;
  for (const admin::PoolReport& survey : preflight.pools) {
    settings.pool_snap_sequence = std::max(settings.pool_snap_sequence, survey.pool.snap_seq);
  }
  settings.pool_snapshots = admin::collect_pool_snapshots(backend, settings);
  return {filesystem.name,      filesystem.id,          filesystem.last_failure_id, settings,
          options.scan_options, job::kJobFormatVersion, filesystem.epoch,           job::kPlannerRevision};
}

// On a host that has all OSDs, the readers replay their WALs during the preflight. Elsewhere agents scan.
void start_device_readers(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const JobOptions& options) {
  if (backend.devices == nullptr || !scan::uses_devices(options.scan_options.path) ||
      backend.devices->count_reader_slots() == 0)
    return;
  backend.devices->start_readers(filesystem.metadata_pool, filesystem.data_pools,
                                 backend.cluster.count_up_osds());
}

// Returns the counter, if its pool exists, and that pool's name.
std::pair<std::optional<job::JobCounter>, std::string> find_job_counter(const job::Backend& backend,
                                                                        const job::JobSelector& selector) {
  std::optional<job::JobCounter> counter =
      admin::require_capability(admin::format_pool_capability(selector.get_state_pool_name()),
                                [&] { return job::JobCounter::find(backend, selector, true); });
  return {counter, counter ? backend.cluster.get_pool(counter->get_series().state_pool).name
                           : selector.get_state_pool_name()};
}

}  // namespace

admin::Preflight inspect_job_start(const job::Backend& backend, const job::JobSelector& selector,
                                   const store::FilesystemInfo& filesystem, const JobOptions& options) {
  const auto [counter, state_pool_name] = find_job_counter(backend, selector);
  admin::Preflight preflight = admin::inspect_cluster(backend, filesystem, state_pool_name);
  if (!backend.cluster.find_pool(state_pool_name))
    backend.cluster.probe_pg_limit(state_pool_name, backend.cluster.get_pool(filesystem.metadata_pool));
  std::optional<PreviousJob> previous =
      counter ? read_previous_job(backend, *counter, filesystem) : std::nullopt;
  if (previous && previous->is_unfinished()) previous->stale_reason = read_outside_write(previous->job);
  if (previous && previous->is_unfinished() && !options.restart) {
    require_resumable(*previous, options);
    require_preconditions(previous->job, Action::kInspect);
    return preflight;
  }
  admin::require_repaired_pgs(backend, filesystem, previous ? &previous->job : nullptr);
  require_no_unfinished_job_elsewhere(backend, filesystem, {backend, filesystem.metadata_pool},
                                      counter ? std::optional(counter->get_series()) : std::nullopt,
                                      /*restores_objects=*/false);
  return preflight;
}

store::PoolId create_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                const std::string& state_pool_name) {
  const uint32_t pg_count = choose_pg_count(backend.cluster);
  const store::PoolInfo metadata_pool = backend.cluster.get_pool(filesystem.metadata_pool);
  return admin::require_capability(admin::kMonitorCapability, [&] {
    return backend.cluster.create_pool_like(state_pool_name, metadata_pool, pg_count).id;
  });
}

job::RecoveryJob start_job(const job::Backend& backend, const job::JobSelector& selector,
                           const JobOptions& options) {
  require_not_interrupted(options.worker);
  const store::FilesystemInfo filesystem = admin::require_capability(
      "mon 'allow r'", [&] { return backend.cluster.get_filesystem(selector.filesystem_name); });
  const auto [counter, state_pool_name] = find_job_counter(backend, selector);
  const std::optional<PreviousJob> previous =
      counter ? find_previous_job(backend, *counter, filesystem, options) : std::nullopt;
  const bool needs_restart = (previous && retire_predecessors(*previous, options.worker)) || options.restart;
  if (previous && previous->is_unfinished() && !needs_restart) {
    require_resumable(*previous, options);
    if (!previous->job.read_plan_summary()) restore_move_logs(previous->job, options.worker);
    return previous->job;
  }

  if (previous && previous->phase == Phase::kFinished) require_stopped_after_job(previous->job, filesystem);
  start_device_readers(backend, filesystem, options);
  admin::Preflight preflight;
  try {
    // A scrub error must be found before an unfinished job is replaced.
    const bool defers_scrub_check = !previous || job::is_final_phase(previous->phase);
    preflight = admin::run_preflight(backend, filesystem, state_pool_name, defers_scrub_check);
  } catch (const admin::InconsistentPgsError& error) {
    if (previous) error.store_refusal(previous->job);
    throw;
  }
  admin::require_repaired_pgs(backend, filesystem, previous ? &previous->job : nullptr);
  const job::StatePointer pointer(backend, filesystem.metadata_pool);
  // Another command may have created the state pool, and the job that the pointer names.
  if (!counter && job::JobCounter::find(backend, selector, true))
    return start_job(backend, selector, options);
  require_no_unfinished_job_elsewhere(backend, filesystem, pointer,
                                      counter ? std::optional(counter->get_series()) : std::nullopt);
  if (job::restore_state_pointer(backend, filesystem, counter)) return start_job(backend, selector, options);
  if (options.on_preflight) options.on_preflight(preflight);
  if (!options.ignores_space_estimate) require_space(preflight, state_pool_name);
  require_not_interrupted(options.worker);
  const store::PoolId state_pool = create_state_pool(backend, filesystem, state_pool_name);
  create_scratch_pool(backend.cluster, preflight, state_pool, filesystem.name);
  if (options.restart) retire_job_in_default_pool(backend, filesystem, state_pool);
  const JobOptions new_options = inherit_options(previous, filesystem, options);
  if (previous) {
    restore_move_logs(previous->job, options.worker);
    abandon_job(*previous, filesystem, options.worker);
    previous->job.release_state_pointer();
    // Without the pointer, later commands would not find the new job in this series.
    if (job::JobCounter::find(backend, selector, true) != counter)
      return start_job(backend, selector, new_options);
  }
  const job::JobParameters parameters = make_parameters(backend, filesystem, preflight, new_options);
  job::RecoveryJob job = job::RecoveryJob::create_or_join(
      backend, counter.value_or(job::JobCounter(backend, {state_pool, filesystem.id}, filesystem.name)),
      parameters, previous ? previous->job.get_number() : 0);
  // A command that crashed while it created a job has left its own parameters. That job is now the latest.
  if (serialize(job.get_parameters()) != serialize(parameters) &&
      job.get_engine_job().get_status().state == engine::RequestState::kNone) {
    return start_job(backend, selector, new_options);
  }
  require_same_options(job, new_options);
  return job;
}

}  // namespace nsrebuild::recovery
