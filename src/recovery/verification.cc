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

}  // namespace

verify::Report verify_filesystem(const job::Backend& backend, const job::JobSelector& selector,
                                 const engine::WorkerOptions& options, const scan::ScanOptions& scan_options,
                                 const std::function<void(const engine::JobStatus&)>& on_progress) {
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(selector.filesystem_name);
  require_stopped(filesystem);
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (filesystem.uses_pool(pool.id)) require_no_cache_tier(pool);
  }
  require_usable_state_pool(backend, filesystem, selector.get_state_pool_name());
  const store::PoolId state_pool = create_state_pool(backend, filesystem, selector.get_state_pool_name());
  // The agents follow the counter that the selector leads to.
  const job::JobCounter counter =
      job::JobCounter::find(backend, {filesystem.name, selector.get_state_pool_name()})
          .value_or(job::JobCounter(backend, {state_pool, filesystem.id}, filesystem.name));
  const engine::JobLocation location = counter.get_verification_location();
  // An interrupted verification is never resumed: the filesystem may have changed since.
  if (const auto previous = engine::Job::open_existing(counter.get_store(), location, backend.runtime)) {
    previous->delete_job();
  }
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
