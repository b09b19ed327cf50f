#include "job/job_counter.h"

#include <fmt/format.h>

#include "engine/state/job_object.h"
#include "job/counter_object.h"
#include "job/recovery_job.h"

namespace nsrebuild::job {
namespace {

// Each new watch rewrites the list of all watchers of its object.
constexpr uint64_t kWatchObjectCount = 32;
// Deleted jobs leave gaps in the numbers. A listing would read every object of a shared pool.
constexpr uint64_t kMaxDeletedJobCount = 64;
// A copy of the job counter's data. The counters of earlier releases lack it.
constexpr char kCounterCopyXattr[] = "copy";

// An omap key of the job counter.
std::string format_deletion_key(uint64_t number) { return fmt::format("deleted/{}", number); }

// Returns 0 for an absent or damaged counter.
uint64_t decode_job_number(const store::ReadResult& counter) {
  if (store::find_xattr(counter, kCounterCopyXattr).value_or(counter.data) != counter.data) return 0;
  try {
    return counter.exists ? deserialize<uint64_t>(counter.data) : 0;
  } catch (const SerializationError&) {
    return 0;
  }
}

store::ReadResult read_counter(store::ObjectReader& reader, const store::ObjectId& object) {
  return reader.read_object({.object = object, .data = store::ByteRange{}, .xattrs = true});
}

// Returns false if `object` has changed since the read that returned `stored`.
bool replace_job_number(store::ObjectStore& store, const store::ObjectId& object,
                        const store::ReadResult& stored, uint64_t number) {
  store::WriteRequest request{.object = object,
                              .require_absent = !stored.exists,
                              .replace_data = serialize(number),
                              .set_xattrs = {{kCounterCopyXattr, serialize(number)}},
                              // The search after a damaged counter does not find deleted jobs.
                              .remove_omap_keys = {format_deletion_key(number)}};
  if (stored.exists) request.require_version = stored.version;
  return store.write_object(request).applied;
}

bool is_job_open(const JobCounter& counter, uint64_t number) {
  if (number == 0) return false;
  const ControlObject control_object(counter.get_store(), counter.get_job_location(number));
  return !control_object.is_record_corrupt() && !is_final_phase(control_object.read_control().phase);
}

// A key that cannot read the metadata pool still shows the jobs of the selected pool. It can write nothing.
std::optional<StatePointer> read_state_pointer(const Backend& backend,
                                               const store::FilesystemInfo& filesystem) {
  try {
    return StatePointer(backend, filesystem.metadata_pool);
  } catch (const store::StoreError& error) {
    if (!error.is_permission_error()) throw;
    return std::nullopt;
  }
}

// A job that has not written leaves the StatePointer at the series of an earlier incident.
bool has_later_job(const Backend& backend, const JobCounter& counter, const JobCounter& other_counter) {
  if (counter.get_series().filesystem_id != other_counter.get_series().filesystem_id) return false;
  std::optional<RecoveryJob> job;
  try {
    if (auto newest = RecoveryJob::find_by_number(backend, counter, counter.read_number()))
      job.emplace(*newest);
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kFailure) throw;
    // The job is corrupt. It has ended, and would have moved the StatePointer if it had written.
  }
  if (!job) return false;
  const auto other_job = RecoveryJob::find_by_number(backend, other_counter, other_counter.read_number());
  return other_job && job->get_parameters().mds_map_epoch > other_job->get_parameters().mds_map_epoch;
}

}  // namespace

std::string JobSelector::get_state_pool_name() const {
  return state_pool_name.empty() ? "nsrebuild." + filesystem_name : state_pool_name;
}

std::optional<store::PoolInfo> find_state_pool(const Backend& backend,
                                               const store::FilesystemInfo& filesystem,
                                               const JobSeries& series) {
  for (store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (pool.id == series.state_pool && !filesystem.uses_pool(pool.id)) return std::move(pool);
  }
  return std::nullopt;
}

JobCounter::JobCounter(const Backend& backend, const JobSeries& series, std::string filesystem_name)
    : store_(&backend.open_state_store(series.state_pool)),
      series_(series),
      filesystem_name_(std::move(filesystem_name)),
      object_(get_counter_object(series)) {}

std::optional<JobCounter> JobCounter::find(const Backend& backend, const JobSelector& selector,
                                           bool is_for_new_job) {
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(selector.filesystem_name);
  std::optional<JobCounter> selected;
  if (const std::optional<store::PoolInfo> pool = backend.cluster.find_pool(selector.get_state_pool_name()))
    selected.emplace(backend, JobSeries{pool->id, filesystem.id}, filesystem.name);
  // `status` must answer while a job waits for a PG of the metadata pool.
  if (selected && selected->has_open_job()) return selected;

  const std::optional<StatePointer> pointer = read_state_pointer(backend, filesystem);
  const std::optional<JobSeries> series = pointer ? pointer->get_series() : std::nullopt;
  const std::optional<store::PoolInfo> pool =
      series ? find_state_pool(backend, filesystem, *series) : std::nullopt;
  if (!pool || (!selector.state_pool_name.empty() && selector.state_pool_name != pool->name)) return selected;
  const bool is_optional = pointer->is_finished() && pool->name != selector.get_state_pool_name();
  if (is_optional && is_for_new_job) return selected;
  JobCounter recorded(backend, *series, filesystem.name);
  try {
    if (is_optional && selected && has_later_job(backend, *selected, recorded)) return selected;
    // A copy of the metadata pool in another cluster names an unrelated pool.
    return recorded.read_number() > 0 ? recorded : selected;
  } catch (const store::StoreError& error) {
    if (!error.is_permission_error()) throw;
    if (is_optional) return selected;
    throw Error(
        fmt::format("this Ceph client lacks the capability osd 'allow rw pool={}', for the pool of the "
                    "filesystem's last job ({})",
                    pool->name, error.what()),
        ExitCode::kRefused);
  }
}

bool JobCounter::has_open_job() const { return is_job_open(*this, read_number()); }

// A number without a copy is compared with the jobs. A job ends before its successor is created, so an open
// job is the newest one. The numbers after an ended job may be those of deleted jobs.
uint64_t JobCounter::read_number() const {
  const store::ReadResult stored = read_counter(*store_, object_);
  const uint64_t stored_number = decode_job_number(stored);
  if (stored_number == 0) return search_newest_number();
  if (store::find_xattr(stored, kCounterCopyXattr) || is_job_open(*this, stored_number)) return stored_number;
  const uint64_t found_number = search_newest_number();
  if (found_number >= stored_number || is_job_open(*this, found_number)) return found_number;
  // The callers visit each lower number.
  const bool is_plausible =
      stored_number - found_number <= kMaxDeletedJobCount ||
      store_->read_object({ControlObject(*store_, get_job_location(stored_number)).get_object_id()}).exists;
  return is_plausible ? stored_number : found_number;
}

uint64_t JobCounter::read_stored_number() const { return decode_job_number(read_counter(*store_, object_)); }

// A job object alone may belong to a creation that is under way, unless it has a plan.
uint64_t JobCounter::search_newest_number() const {
  uint64_t newest_number = 0;
  for (uint64_t probed_number = 0; probed_number < newest_number + kMaxDeletedJobCount;) {
    std::vector<store::ReadRequest> reads;
    for (uint64_t index = 1; index <= kMaxDeletedJobCount; ++index) {
      const engine::JobLocation location = get_job_location(probed_number + index);
      reads.push_back({ControlObject(*store_, location).get_object_id()});
      reads.push_back({.object = {location.pool, location.rados_namespace, engine::kJobObjectName},
                       .omap_keys = {engine::get_value_key(kPlanValue)}});
    }
    const std::vector<store::ReadResult> results = store_->read_batch(reads);
    for (size_t index = 0; index < results.size(); index += 2) {
      ++probed_number;
      if (results[index].exists || !results[index + 1].omap.empty()) newest_number = probed_number;
    }
  }
  return newest_number;
}

// RADOS can revert the object. A job's control object is created before the counter covers it, so this may
// also complete a creation.
void JobCounter::restore_number() const {
  const store::ReadResult stored = read_counter(*store_, object_);
  uint64_t number = read_number();
  while (store_->read_object({ControlObject(*store_, get_job_location(number + 1)).get_object_id()}).exists)
    ++number;
  if (number > decode_job_number(stored)) raise_number(number);
  if (number < decode_job_number(stored) && replace_job_number(*store_, object_, stored, number))
    notify_agents();
}

void JobCounter::raise_number(uint64_t number) const {
  while (true) {
    const store::ReadResult stored = read_counter(*store_, object_);
    if (stored.exists && decode_job_number(stored) >= number) break;
    if (replace_job_number(*store_, object_, stored, number)) break;
  }
  notify_agents();
}

void JobCounter::record_deletion(uint64_t number, bool is_unwritten) const {
  try {
    store_->write_object({.object = object_,
                          .require_exists = true,
                          .set_omap = {{format_deletion_key(number), is_unwritten ? "unwritten" : ""}}});
  } catch (const store::StoreError& error) {
    if (!error.is_permission_error()) throw;  // The record only saves reads.
  }
}

bool JobCounter::has_deletion_record(uint64_t number) const {
  return !store_->read_object({.object = object_, .omap_keys = {format_deletion_key(number)}}).omap.empty();
}

bool JobCounter::was_deleted_unwritten(uint64_t number) const {
  const store::ReadResult result =
      store_->read_object({.object = object_, .omap_keys = {format_deletion_key(number)}});
  return !result.omap.empty() && !result.omap.front().second.empty();
}

void JobCounter::notify_agents() const {
  for (uint64_t index = 0; index < kWatchObjectCount; ++index)
    store_->notify_watchers(get_watch_object(index), "");
}

std::unique_ptr<store::Watch> JobCounter::watch_number(uint64_t random_number,
                                                       const std::function<void()>& on_change) const {
  const store::ObjectId object = get_watch_object(random_number % kWatchObjectCount);
  store_->write_object({.object = object, .require_absent = true});
  return store_->watch_object(object, [on_change](std::string_view /*payload*/) { on_change(); });
}

store::ObjectId JobCounter::get_watch_object(uint64_t index) const {
  return {object_.pool, "", fmt::format("{}.watch{}", object_.name, index)};
}

engine::JobLocation JobCounter::get_job_location(uint64_t number) const {
  return {object_.pool, fmt::format("{}.job{}", object_.name, number)};
}

engine::JobLocation JobCounter::get_verification_location() const {
  return {object_.pool, object_.name + ".verify"};
}

bool has_unfinished_writes(const JobCounter& counter) {
  for (uint64_t number = counter.read_number(); number > 0; --number) {
    const Control control =
        ControlObject(counter.get_store(), counter.get_job_location(number)).read_control();
    if (control.has_ended_incident()) break;
    if (control.may_hold_evidence() || (!is_final_phase(control.phase) && control.has_writes())) return true;
  }
  return false;
}

}  // namespace nsrebuild::job
