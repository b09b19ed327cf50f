#include "job/recovery_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>

#include "job/format_1.h"
#include "job/format_2.h"
#include "job/interlock_keys.h"
#include "job/job_parameters.h"
#include "job/scratch_pool.h"
#include "job/writer_registry.h"

namespace nsrebuild::job {
namespace {

// If the monitors trim the MDS map that last_failure_id was derived from, it names their oldest map instead.
// No MDS held a rank in the job's map, so none can have lost one in the map that follows it.
bool is_failure_only_trimmed(const JobParameters& parameters, const store::FilesystemInfo& filesystem) {
  return filesystem.is_recreated && parameters.last_failure_id >= store::kMdsEpochFailureIdBase &&
         filesystem.last_failure_id > parameters.last_failure_id &&
         filesystem.last_failure_id <= store::kMdsEpochFailureIdBase + parameters.mds_map_epoch + 1;
}

}  // namespace

RecoveryJob::RecoveryJob(const Backend& backend, JobCounter counter, uint64_t number, engine::Job engine_job)
    : backend_(backend),
      counter_(std::move(counter)),
      number_(number),
      location_(counter_.get_job_location(number)),
      engine_job_(std::move(engine_job)),
      parameters_(decode_parameters(engine_job_.get_parameters())) {
  parameters_.filesystem_name = counter_.get_filesystem_name();
}

std::optional<RecoveryJob> RecoveryJob::find_by_number(const Backend& backend, const JobCounter& counter,
                                                       uint64_t number) {
  const engine::JobLocation location = counter.get_job_location(number);
  std::optional<engine::Job> engine_job =
      engine::Job::open_existing(counter.get_store(), location, backend.runtime);
  if (!engine_job) return std::nullopt;
  RecoveryJob job(backend, counter, number, std::move(*engine_job));
  if (!job.engine_job_.is_partly_deleted()) return job;
  try {
    job.delete_state();
  } catch (const store::StoreError& error) {
    if (!error.is_permission_error()) throw;
  }
  return std::nullopt;
}

std::optional<RecoveryJob> RecoveryJob::find(const Backend& backend, const JobSelector& selector) {
  const std::optional<JobCounter> counter = JobCounter::find(backend, selector);
  if (!counter) return std::nullopt;
  if (selector.job_number != 0) return find_by_number(backend, *counter, selector.job_number);
  for (uint64_t number = counter->read_number(); number > 0; --number) {
    if (std::optional<RecoveryJob> job = find_by_number(backend, *counter, number)) return job;
  }
  return std::nullopt;
}

RecoveryJob RecoveryJob::open(const Backend& backend, const JobSelector& selector) {
  if (std::optional<RecoveryJob> job = find(backend, selector)) return std::move(*job);
  throw Error(fmt::format("filesystem '{}' has no job{} in pool '{}'", selector.filesystem_name,
                          selector.job_number == 0 ? "" : fmt::format(" {}", selector.job_number),
                          selector.get_state_pool_name()),
              ExitCode::kRefused);
}

RecoveryJob RecoveryJob::create_or_join(const Backend& backend, const JobCounter& counter,
                                        const JobParameters& parameters, uint64_t previous_number) {
  const uint64_t newest_number = counter.read_stored_number();
  if (newest_number > previous_number) {
    if (std::optional<RecoveryJob> job = find_by_number(backend, counter, newest_number)) return *job;
  }
  // The counter is raised last, so a job that it covers and that does not exist has been deleted.
  const uint64_t number = newest_number + 1;
  const engine::JobLocation location = counter.get_job_location(number);
  RecoveryJob job(
      backend, counter, number,
      engine::Job::create_or_join(counter.get_store(), location, serialize(parameters), backend.runtime));
  job.get_control_object().create_if_absent({.blocked_failure_id = job.get_parameters().last_failure_id});
  counter.raise_number(number);
  // This process was paused while a job with this number was created, replaced and deleted.
  if (!job.is_newest()) {
    throw Error(fmt::format("another command has replaced job {} in the meantime", number),
                ExitCode::kRefused);
  }
  return job;
}

std::vector<RecoveryJob> RecoveryJob::list_jobs(const Backend& backend, const JobCounter& counter) {
  std::vector<RecoveryJob> jobs;
  for (uint64_t number = counter.read_number(); number > 0; --number) {
    if (std::optional<RecoveryJob> job = find_by_number(backend, counter, number))
      jobs.push_back(std::move(*job));
  }
  return jobs;
}

std::vector<uint64_t> RecoveryJob::list_numbers(const Backend& backend, const JobSelector& selector) {
  std::vector<uint64_t> numbers;
  if (const std::optional<JobCounter> counter = JobCounter::find(backend, selector)) {
    for (const RecoveryJob& job : list_jobs(backend, *counter)) numbers.insert(numbers.begin(), job.number_);
  }
  return numbers;
}

std::optional<uint64_t> RecoveryJob::finish_deletion(const Backend& backend, const JobSelector& selector) {
  const std::optional<JobCounter> counter = JobCounter::find(backend, selector);
  for (uint64_t number = counter ? counter->read_number() : 0; number > 0; --number) {
    if (selector.job_number != 0 && selector.job_number != number) continue;
    const engine::JobLocation location = counter->get_job_location(number);
    const auto engine_job = engine::Job::open_existing(counter->get_store(), location, backend.runtime);
    if (!engine_job) continue;
    if (!engine_job->is_partly_deleted()) break;
    RecoveryJob(backend, *counter, number, *engine_job).delete_state();
    return number;
  }
  return std::nullopt;
}

std::optional<plan::PlanSummary> RecoveryJob::read_plan_summary() const {
  const std::optional<std::string> bytes = engine_job_.get_value(kPlanValue);
  return bytes ? std::optional(decode_plan_summary(*bytes)) : std::nullopt;
}

// The keys are read first, because the flag is cleared before a missing key is stored again.
bool RecoveryJob::holds_interlock() const {
  return count_interlocked_ranks(get_store(), parameters_.settings) == parameters_.settings.ranks.size() &&
         get_control_object().read_control().holds_interlock;
}

bool RecoveryJob::has_mds_run(const store::FilesystemInfo& filesystem) const {
  if (filesystem.last_failure_id == parameters_.last_failure_id) return false;
  return !is_failure_only_trimmed(parameters_, filesystem) && !holds_interlock() &&
         filesystem.last_failure_id != get_control_object().read_control().blocked_failure_id;
}

std::optional<std::string> RecoveryJob::find_stale_reason(const store::FilesystemInfo& filesystem) const {
  const evidence::Settings& settings = parameters_.settings;
  if (!filesystem.up_ranks.empty()) {
    const auto& [rank, holder] = *filesystem.up_ranks.begin();
    return fmt::format("MDS '{}' holds rank {}", holder.daemon_name, rank);
  }
  if (filesystem.id != parameters_.filesystem_id)
    return "the MDS map was recreated since the job was created";
  if (has_mds_run(filesystem)) return "an MDS has run since the job was created";
  if (filesystem.metadata_pool != settings.metadata_pool || filesystem.data_pools != settings.data_pools) {
    return "the filesystem's pools have changed since the job was created";
  }
  if (!std::includes(settings.ranks.begin(), settings.ranks.end(), filesystem.in_ranks.begin(),
                     filesystem.in_ranks.end(), std::less<int64_t>())) {
    return "the filesystem's ranks have changed since the job was created";
  }
  if (!parameters_.has_current_planner() && !engine_job_.get_value(kPlanValue)) {
    return "another release of nsrebuild began its scan, and committed no plan";
  }
  return std::nullopt;
}

std::optional<std::string> RecoveryJob::query_stale_reason() const {
  return find_stale_reason(backend_.cluster.get_filesystem(parameters_.filesystem_name));
}

std::string RecoveryJob::format_options() const {
  const std::string pool_name = backend_.cluster.get_pool(location_.pool).name;
  const bool is_default_pool = pool_name == JobSelector{parameters_.filesystem_name}.get_state_pool_name();
  return (is_default_pool ? "" : " --state-pool " + pool_name) + format_planner_options(parameters_.settings);
}

bool RecoveryJob::is_newest() const {
  return get_counter().read_number() <= number_ &&
         get_store().read_object({get_control_object().get_object_id()}).exists;
}

void RecoveryJob::delete_state() const {
  const ControlObject control_object = get_control_object();
  const Control control = control_object.is_record_corrupt() ? Control{} : control_object.read_control();
  counter_.record_deletion(number_, /*is_unwritten=*/control.phase == Phase::kRetired &&
                                        !control.is_recreated && !control.has_writes() &&
                                        !control.has_reopened);
  engine_job_.delete_job(
      find_scratch_pool(backend_.cluster, parameters_.filesystem_name).value_or(engine::kNoPool));
  blocklist_registered_writers(*this, number_);
  remove_state_pointer_unless([](const RecoveryJob& /*job*/) { return true; });
}

void RecoveryJob::release_state_pointer() const {
  remove_state_pointer_unless([](const RecoveryJob& job) {
    const Control control = job.get_control_object().read_control();
    return control.phase < Phase::kUndone || control.may_hold_evidence();
  });
}

// A job that is created after the listing gives the pointer a new version before it writes.
void RecoveryJob::remove_state_pointer_unless(
    const std::function<bool(const RecoveryJob&)>& needs_pointer) const {
  try {
    const StatePointer pointer(backend_, parameters_.settings.metadata_pool);
    if (pointer.get_series() != counter_.get_series()) return;
    if (std::ranges::any_of(list_jobs(backend_, counter_), needs_pointer)) return;
    if (pointer.is_finished() || !has_unfinished_writes(counter_)) pointer.remove_object();
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != ENOENT) throw;  // The metadata pool has been deleted.
  }
}

plan::PlanSummary decode_plan_summary(std::string_view bytes) {
  const uint64_t version = read_format_version(bytes, plan::kPlanFormatVersion, "plan");
  if (version == 1) return format_1::decode_plan_summary(bytes);
  if (version == 2) return format_2::decode_plan_summary(bytes);
  return deserialize<plan::PlanSummary>(bytes);
}

}  // namespace nsrebuild::job
