#include "lab/simulation/sequence/job_states.h"

#include "lab/simulation/sequence/stored_metadata.h"

namespace nsrebuild::lab {
namespace {

JobState read_job_state(const job::Backend& backend, const job::JobCounter& counter) {
  const uint64_t number = counter.read_number();
  const engine::JobLocation location = counter.get_job_location(number);
  const JobKey key{location.pool, location.rados_namespace};
  const std::optional<job::RecoveryJob> job = job::RecoveryJob::find_by_number(backend, counter, number);
  if (!job) return {key, number};
  const job::Control control = job->get_control_object().read_control();
  const engine::Job& engine_job = job->get_engine_job();
  const engine::JobStatus status = engine_job.get_status();
  return {key,
          number,
          control.phase,
          engine_job.get_value(job::kScanTotalsValue).has_value(),
          engine_job.get_value(job::kPlanValue).has_value(),
          control.has_client_writes,
          status.state == engine::RequestState::kRunning && status.request != "cleanup",
          job->get_parameters().filesystem_id,
          job->get_parameters().last_failure_id};
}

std::string_view get_series_prefix(std::string_view rados_namespace) {
  return rados_namespace.substr(0, rados_namespace.find('.'));
}

}  // namespace

// These read a copy of the store, since opening a job may write.
JobState read_default_job(Site& site) {
  MemoryStore store = site.get_store();
  const job::Backend backend{store, site.get_cluster()};
  const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, {kFilesystemName});
  return counter ? read_job_state(backend, *counter) : JobState{};
}

std::vector<JobState> list_newest_jobs(Site& site) {
  MemoryStore store = site.get_store();
  const job::Backend backend{store, site.get_cluster()};
  std::vector<JobState> jobs;
  for (const store::PoolInfo& pool : site.get_cluster().list_pools()) {
    if (pool.id <= kSequenceDataPool) continue;
    for (int64_t id = site.get_cluster().get_filesystem(kFilesystemName).id; id > 0; --id)
      jobs.push_back(read_job_state(backend, {backend, {pool.id, id}, kFilesystemName}));
  }
  return jobs;
}

JobState read_newest_job(Site& site, const JobKey& key) {
  for (JobState& job : list_newest_jobs(site)) {
    if (job.key.first == key.first && get_series_prefix(job.key.second) == get_series_prefix(key.second))
      return std::move(job);
  }
  return {};
}

}  // namespace nsrebuild::lab
