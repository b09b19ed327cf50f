#include "recovery/verification.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "recovery/job_scope.h"
#include "recovery/preconditions.h"
#include "recovery/recovery.h"

namespace nsrebuild::recovery {
namespace {

engine::Program make_verification_program(store::Cluster& cluster, const engine::Job& job) {
  engine::Program program;
  verify::register_tasks(program.functions);
  program.driver = [&cluster, parameters = deserialize<std::pair<merge::Settings, scan::ScanOptions>>(
                                  job.get_parameters())](engine::Coordinator& coordinator,
                                                         std::string_view /*request*/) {
    return serialize(verify::run_verify(coordinator, cluster, parameters.first, parameters.second));
  };
  return program;
}

// Returns bytes that change whenever a request or a mount of the latest job may have written to the
// filesystem.
std::string read_publication_progress(const job::Backend& backend, const job::JobSelector& selector) {
  try {
    const std::optional<job::RecoveryJob> job = job::RecoveryJob::find(backend, selector);
    if (!job) return "";
    const job::Control control = job->get_control_object().read_control();
    if (!control.has_writes()) return "";
    const engine::JobStatus status = job->get_engine_job().get_status();
    const bool is_running = status.state == engine::RequestState::kRunning;
    // A mount logs each transaction in the control object, and clears it there after the writes.
    const uint64_t write_log_version =
        control.has_client_writes && control.phase <= job::Phase::kPublishing
            ? job->get_store().read_object({job->get_control_object().get_object_id()}).version
            : 0;
    return fmt::format("{} {} {} {} {}", job->get_number(), job::get_phase_name(control.phase),
                       status.progress.stages.size(), is_running ? status.progress.update_time_us : 0,
                       write_log_version);
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error&) {
    return "";  // A corrupt job runs no request.
  }
}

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
  require_stopped(filesystem);
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (filesystem.uses_pool(pool.id)) require_no_cache_tier(pool);
  }
  // The agents follow the counter that a new job would use.
  const std::optional<job::JobCounter> recorded =
      job::JobCounter::find(backend, selector, /*is_for_new_job=*/true);
  const std::string pool_name = recorded ? backend.cluster.get_pool(recorded->get_series().state_pool).name
                                         : selector.get_state_pool_name();
  require_usable_state_pool(backend, filesystem, pool_name);
  const store::PoolId state_pool = create_state_pool(backend, filesystem, pool_name);
  const job::JobCounter counter =
      recorded.value_or(job::JobCounter(backend, {state_pool, filesystem.id}, filesystem.name));
  const engine::JobLocation location = counter.get_verification_location();
  // An interrupted verification is never resumed: the filesystem may have changed since.
  delete_verification(backend, counter);
  const std::string initial_progress = read_publication_progress(backend, selector);
  const merge::Settings settings = query_job_scope(backend, filesystem);
  const engine::Job job = engine::Job::create_or_join(
      counter.get_store(), location, serialize(std::pair(settings, scan_options)), backend.runtime);
  counter.notify_agents();
  std::string outcome;
  try {
    outcome =
        job.run_request(make_verification_program(backend.cluster, job), "verify", options, on_progress);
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
  if (read_publication_progress(backend, selector) != initial_progress) {
    throw Error(fmt::format("a job or a mount may have written to filesystem '{}' during the check; repeat "
                            "it after the other command has ended",
                            filesystem.name),
                ExitCode::kRefused);
  }
  return deserialize<verify::Report>(outcome);
}

void serve_verification(const job::Backend& backend, const job::JobCounter& counter,
                        const engine::WorkerOptions& options) {
  try {
    if (const auto job = engine::Job::open_existing(counter.get_store(), counter.get_verification_location(),
                                                    backend.runtime)) {
      job->run_agent(make_verification_program(backend.cluster, *job), options);
    }
  } catch (const std::exception& error) {
    spdlog::debug("cannot serve a verification: {}", error.what());
  }
}

}  // namespace nsrebuild::recovery
