#include "recovery/verification.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/job_scope.h"
#include "admin/pool_snapshots.h"
#include "admin/preconditions.h"
#include "mount/write_log.h"
#include "recovery/outside_writes.h"
#include "recovery/recovery.h"
#include "scan/device_client.h"
#include "scan/pool_comparison.h"
#include "store/pool_tags.h"

namespace nsrebuild::recovery {
namespace {

struct Outcome {
  verify::Report report;
  std::optional<scan::ChangedObject> change;  // An object that has changed during the check.
  NSREBUILD_FIELDS(report, change)
};

// Returns no states if this client may only read the filesystem's pools.
scan::PoolStates query_permitted_pool_states(const job::Backend& backend,
                                             const evidence::Settings& settings) {
  try {
    return query_pool_states(backend, settings);
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::warn("another program's writes during the check will not be detected: {}", error.what());
    return {};
  }
}

// Only a comparison needs them, to tell a whiteout from a removed object. The OSDs may have trimmed the last
// clones since the scan, so any removed snapshot counts.
evidence::Settings add_clone_traces(const job::Backend& backend, evidence::Settings settings) {
  const evidence::PoolSnapshots snapshots = admin::collect_pool_snapshots(backend, settings);
  settings.pool_snapshots.may_have_clones = snapshots.may_have_clones || !snapshots.removed.empty();
  return settings;
}

Outcome drive_verification(engine::Coordinator& coordinator, const job::Backend& backend,
                           const evidence::Settings& settings, const scan::ScanOptions& scan_options) {
  const auto memoize_states = [&](std::string_view name) {
    return deserialize<scan::PoolStates>(coordinator.memoize_value(
        name, [&] { return serialize(query_permitted_pool_states(backend, settings)); }));
  };
  const scan::PoolBaseline baseline{memoize_states("initial_pool_states"), scan::kManifestDataset};
  Outcome outcome{verify::run_verify(coordinator, backend.cluster, settings, scan_options)};
  if (baseline.states.empty()) return outcome;
  const scan::PoolStates states = memoize_states("final_pool_states");
  if (scan::list_changed_pgs(baseline.states, states).empty()) return outcome;
  const scan::PoolComparison comparison(coordinator, backend.cluster, backend.runtime,
                                        add_clone_traces(backend, settings), "verify", states);
  outcome.change = scan::read_first_change(
      coordinator, comparison.list_changed_objects(baseline, baseline.states, scan_options));
  return outcome;
}

engine::Program make_verification_program(const job::Backend& backend, const engine::Job& job) {
  engine::Program program;
  verify::register_tasks(program.functions, backend.devices);
  scan::register_comparison_tasks(program.functions, backend.devices);
  program.driver = [&backend, parameters = deserialize<std::pair<evidence::Settings, scan::ScanOptions>>(
                                  job.get_parameters())](engine::Coordinator& coordinator,
                                                         std::string_view /*request*/) {
    return serialize(drive_verification(coordinator, backend, parameters.first, parameters.second));
  };
  return program;
}

// Returns text that changes whenever a mount of `job` may have written to the filesystem.
std::string read_mount_progress(const job::RecoveryJob& job, const job::Control& control) {
  if (!control.has_client_writes || control.phase > job::Phase::kPublishing) return "";
  // A mount of an earlier release stores no write id. The version also counts the writes of `audit`.
  if (job.get_parameters().format_version < 3)
    return std::to_string(job.get_store().read_object({job.get_control_object().get_object_id()}).version);
  return serialize(std::pair(control.mount, mount::read_last_write_id(job)));
}

// Returns text that changes whenever a request or a mount of job `number` may have written to the filesystem.
// It is empty if the job has no writes. Returns nullopt if the job does not exist.
std::optional<std::string> read_job_progress(const job::Backend& backend, const job::JobCounter& counter,
                                             uint64_t number) {
  try {
    const std::optional<job::RecoveryJob> job = job::RecoveryJob::find_by_number(backend, counter, number);
    if (!job) return std::nullopt;
    const job::Control control = job->get_control_object().read_control();
    if (!control.has_writes()) return "";
    const engine::JobStatus status = job->get_engine_job().get_status();
    const bool is_running = status.state == engine::RequestState::kRunning;
    return fmt::format("{} {} {} {}", job::get_phase_name(control.phase), status.progress.stages.size(),
                       is_running ? status.progress.update_time_us : 0, read_mount_progress(*job, control));
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error&) {
    return "";  // A corrupt job runs no request.
  }
}

// Detects the writes of the filesystem's jobs, in any state pool, since its construction. Unlike the
// comparison of the pools, that includes the time after an agent has finished the check.
class JobWriteDetector {
 public:
  // `own_series` is in the pool of the verification.
  JobWriteDetector(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                   const job::JobSeries& own_series)
      : backend_(backend), filesystem_(filesystem), own_series_(own_series) {
    visit_counters([&](const job::JobCounter& counter) {
      SeriesProgress progress{counter.get_series()};
      // The jobs before the latest existing one have ended.
      for (uint64_t number = counter.read_number(); number > 0; --number) {
        progress.jobs[number] = read_job_progress(backend_, counter, number);
        if (progress.jobs[number]) break;
      }
      initial_progress_.push_back(std::move(progress));
    });
  }

  // A job that has been deleted since may have written first.
  bool detect_writes() const {
    bool has_change = false;
    visit_counters([&](const job::JobCounter& counter) {
      const auto initial =
          std::ranges::find(initial_progress_, counter.get_series(), &SeriesProgress::series);
      auto jobs = initial != initial_progress_.end() ? initial->jobs : SeriesProgress{}.jobs;
      const uint64_t first_number = jobs.empty() ? 1 : jobs.begin()->first;
      for (uint64_t number = counter.read_number(); number >= first_number && !has_change; --number)
        has_change =
            read_job_progress(backend_, counter, number) != jobs.try_emplace(number, "").first->second;
    });
    return has_change;
  }

 private:
  struct SeriesProgress {
    job::JobSeries series;
    std::map<uint64_t, std::optional<std::string>> jobs;  // The results of read_job_progress, by job number.
  };

  // Any job stores the StatePointer before it writes, but its `undo` removes it. An operator's pool has no
  // tag.
  std::vector<job::JobSeries> list_other_series() const {
    std::vector<job::JobSeries> others;
    const auto add_series = [&](const job::JobSeries& series) {
      if (series != own_series_ && std::ranges::count(others, series) == 0) others.push_back(series);
    };
    for (const SeriesProgress& progress : initial_progress_) add_series(progress.series);
    for (const store::PoolInfo& pool : backend_.cluster.list_pools()) {
      if (pool.applications.contains(store::kPoolApplication)) add_series({pool.id, filesystem_.id});
    }
    try {
      const job::StatePointer pointer(backend_, filesystem_.metadata_pool);
      if (pointer.get_series()) add_series(*pointer.get_series());
    } catch (const Error& error) {
      spdlog::debug("cannot read the state pointer: {}", error.what());
    }
    return others;
  }

  // Another pool may be down or forbidden, which is a reason for naming one with --state-pool.
  void visit_counters(const std::function<void(const job::JobCounter&)>& visit) const {
    const std::vector<job::JobSeries> others = list_other_series();
    visit({backend_, own_series_, filesystem_.name});
    for (const job::JobSeries& series : others) {
      try {
        if (std::ranges::none_of(backend_.cluster.list_pg_placements(series.state_pool),
                                 &store::PgPlacement::is_inactive))
          visit({backend_, series, filesystem_.name});
      } catch (const Error& error) {
        spdlog::debug("the jobs in pool {} are not read: {}", series.state_pool, error.what());
      }
    }
  }

  const job::Backend& backend_;
  const store::FilesystemInfo& filesystem_;
  job::JobSeries own_series_;
  std::vector<SeriesProgress> initial_progress_;
};

}  // namespace

void delete_verification(const job::Backend& backend, const job::JobCounter& counter) {
  if (const auto job = engine::Job::open_existing(counter.get_store(), counter.get_verification_location(),
                                                  backend.runtime))
    job->delete_job();
}

verify::Report verify_filesystem(const job::Backend& backend, const job::JobSelector& selector,
                                 const engine::WorkerOptions& options, const scan::ScanOptions& scan_options,
                                 const std::function<void(const engine::JobStatus&)>& on_progress) {
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(selector.filesystem_name);
  admin::require_stopped(filesystem);
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (filesystem.uses_pool(pool.id)) admin::require_no_cache_tier(pool);
  }
  // The agents follow the counter that a new job would use.
  const std::optional<job::JobCounter> recorded =
      job::JobCounter::find(backend, selector, /*is_for_new_job=*/true);
  const std::string pool_name = recorded ? backend.cluster.get_pool(recorded->get_series().state_pool).name
                                         : selector.get_state_pool_name();
  admin::require_usable_state_pool(backend, filesystem, pool_name);
  const store::PoolId state_pool = create_state_pool(backend, filesystem, pool_name);
  const job::JobCounter counter =
      recorded.value_or(job::JobCounter(backend, {state_pool, filesystem.id}, filesystem.name));
  const engine::JobLocation location = counter.get_verification_location();
  // An interrupted verification is never resumed: the filesystem may have changed since.
  delete_verification(backend, counter);
  const JobWriteDetector write_detector(backend, filesystem, counter.get_series());
  const evidence::Settings settings = admin::query_job_scope(backend, filesystem);
  const engine::Job job = engine::Job::create_or_join(
      counter.get_store(), location, serialize(std::pair(settings, scan_options)), backend.runtime);
  counter.notify_agents();
  std::string outcome;
  try {
    outcome = job.run_request(make_verification_program(backend, job), "verify",
                              scan::add_device_access(options, backend.devices), on_progress);
  } catch (const Error&) {
    job.delete_job();
    throw;
  }
  job.delete_job();

  const store::FilesystemInfo current = backend.cluster.get_filesystem(filesystem.name);
  if (!current.up_ranks.empty() || current.last_failure_id != filesystem.last_failure_id) {
    throw Error(fmt::format("an MDS held a rank of filesystem '{}' during the check", filesystem.name),
                ExitCode::kRefused);
  }
  if (write_detector.detect_writes()) {
    throw Error(fmt::format("a job or a mount may have written to filesystem '{}' during the check; repeat "
                            "it after the other command has ended",
                            filesystem.name),
                ExitCode::kRefused);
  }
  auto [report, change] = deserialize<Outcome>(outcome);
  if (change) {
    throw Error(scan::describe_change(backend.cluster, *change) + " during the check; repeat it",
                ExitCode::kRefused);
  }
  return std::move(report);
}

void serve_verification(const job::Backend& backend, const job::JobCounter& counter,
                        const engine::WorkerOptions& options) {
  try {
    if (const auto job = engine::Job::open_existing(counter.get_store(), counter.get_verification_location(),
                                                    backend.runtime)) {
      job->run_agent(make_verification_program(backend, *job),
                     scan::add_device_access(options, backend.devices));
    }
  } catch (const std::exception& error) {
    spdlog::debug("cannot serve a verification: {}", error.what());
  }
}

}  // namespace nsrebuild::recovery
