// Decides between resuming a job and creating one. The command may be frozen at any point while another one
// recovers the filesystem, so nothing here changes the MDS map or the blocklist of its clients.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "recovery/abandon.h"
#include "recovery/inherited_evidence.h"
#include "recovery/job_scope.h"
#include "recovery/outside_writes.h"
#include "recovery/pool_snapshots.h"
#include "recovery/preconditions.h"
#include "recovery/recovery.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr uint32_t kStatePgsPerOsd = 2;
constexpr uint32_t kMinStatePgCount = 8;
constexpr uint32_t kMaxStatePgCount = 1024;  // The default of mon_osd_max_initial_pgs.

// A filesystem's latest job, as this command found it.
struct PreviousJob {
  job::RecoveryJob job;
  Phase phase = Phase::kPlanning;
  std::optional<std::string> stale_reason;
};

std::optional<PreviousJob> find_previous_job(const job::Backend& backend, const job::JobSelector& selector,
                                             const store::FilesystemInfo& filesystem,
                                             const engine::WorkerOptions& worker) {
  const std::optional<job::RecoveryJob> job =
      require_capability(format_pool_capability(selector.get_state_pool_name()),
                         [&] { return job::RecoveryJob::find(backend, selector); });
  if (!job) return std::nullopt;
  PreviousJob previous{*job, job->get_control_object().read_control().phase};
  if (job::is_final_phase(previous.phase) ||
      (previous.phase == Phase::kActivating && !filesystem.up_ranks.empty()))
    return previous;
  previous.stale_reason = job->find_stale_reason(filesystem);
  if (!previous.stale_reason) previous.stale_reason = find_outside_write(*job, worker);
  return previous;
}

// An option that is omitted on resuming keeps its value.
void require_resumable(const PreviousJob& previous, const JobOptions& options) {
  const uint64_t number = previous.job.get_number();
  if (previous.phase == Phase::kUndoing) {
    throw Error(fmt::format("job {} is partly undone; `nsrebuild recover --restart` replaces it, or "
                            "`nsrebuild undo` finishes the undo, or add --restart",
                            number),
                ExitCode::kRefused);
  }
  const merge::Settings& settings = previous.job.get_parameters().settings;
  const auto require_option = [&](bool is_given, bool is_stored, std::string_view name) {
    if (!is_given || is_stored) return;
    throw Error(
        fmt::format("unfinished job {} was started without {}; add --restart to replace it", number, name),
        ExitCode::kRefused);
  };
  require_option(options.prefer_dentries, settings.prefer_dentries, "--prefer-dentries");
  require_option(options.infer_owners, settings.infer_owners, "--infer-owners");
}

void require_space(const Preflight& preflight, const std::string& state_pool_name) {
  if (!preflight.available_bytes || preflight.state_bytes <= *preflight.available_bytes) return;
  throw Error(
      fmt::format("state pool '{}' may fill its OSDs, which would block their other pools; name a pool with "
                  "more space in --state-pool, or add --ignore-space-estimate",
                  state_pool_name),
      ExitCode::kRefused);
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

void abandon_job(const PreviousJob& previous, const engine::WorkerOptions& worker) {
  const job::RecoveryJob& job = previous.job;
  if (previous.phase == Phase::kFinished || previous.phase == Phase::kUndone) return;
  if (previous.stale_reason) {
    spdlog::warn("job {} is stale and is replaced: {}", job.get_number(), *previous.stale_reason);
  }
  // A complete repair that something else has built on is kept.
  if (previous.phase == Phase::kActivating || (previous.phase == Phase::kRepaired && previous.stale_reason)) {
    job.get_control_object().advance_phase(Phase::kRepaired, Phase::kFinished);
    return;
  }
  if (mark_abandoned(job, previous.phase).phase == Phase::kAbandoned) retire_job(job, worker);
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

job::JobParameters make_parameters(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                   const Preflight& preflight, const JobOptions& options) {
  merge::Settings settings = query_job_scope(backend, filesystem);
  settings.prefer_dentries = options.prefer_dentries;
  settings.infer_owners = options.infer_owners;
  for (const PoolSurvey& survey : preflight.pools) {
    settings.pool_snap_sequence = std::max(settings.pool_snap_sequence, survey.pool.snap_seq);
  }
  settings.pool_snapshots = survey_pool_snapshots(backend, settings);
  return {filesystem.name, filesystem.id, filesystem.last_failure_id, settings, options.scan_options};
}

}  // namespace

store::PoolId create_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                const std::string& state_pool_name) {
  const uint32_t pg_count = std::clamp(std::bit_ceil(backend.cluster.count_up_osds() * kStatePgsPerOsd),
                                       kMinStatePgCount, kMaxStatePgCount);
  const store::PoolInfo metadata_pool = backend.cluster.get_pool(filesystem.metadata_pool);
  return require_capability(kMonitorCapability, [&] {
    return backend.cluster.create_pool_like(state_pool_name, metadata_pool, pg_count).id;
  });
}

job::RecoveryJob start_job(const job::Backend& backend, const job::JobSelector& selector,
                           const JobOptions& options) {
  const store::FilesystemInfo filesystem = require_capability(
      "mon 'allow r'", [&] { return backend.cluster.get_filesystem(selector.filesystem_name); });
  const std::optional<PreviousJob> previous =
      find_previous_job(backend, selector, filesystem, options.worker);
  const bool needs_restart = (previous && retire_predecessors(*previous, options.worker)) || options.restart;
  if (previous && !job::is_final_phase(previous->phase) && !previous->stale_reason && !needs_restart) {
    require_resumable(*previous, options);
    return previous->job;
  }

  const std::string state_pool_name = selector.get_state_pool_name();
  const Preflight preflight = run_preflight(backend, filesystem, state_pool_name);
  if (options.on_preflight) options.on_preflight(preflight);
  if (!options.ignores_space_estimate) require_space(preflight, state_pool_name);
  const store::PoolId state_pool = create_state_pool(backend, filesystem, state_pool_name);
  if (previous) abandon_job(*previous, options.worker);
  const job::JobParameters parameters = make_parameters(backend, filesystem, preflight, options);
  job::RecoveryJob job = job::RecoveryJob::create_or_join(backend, state_pool, parameters,
                                                          previous ? previous->job.get_number() : 0);
  // A command that crashed while it created a job has left its own parameters. That job is now the latest.
  const bool is_foreign = serialize(job.get_parameters()) != serialize(parameters) &&
                          job.get_engine_job().get_status().state == engine::RequestState::kNone;
  return is_foreign ? start_job(backend, selector, options) : job;
}

}  // namespace nsrebuild::recovery
