#include "recovery/lost_job_objects.h"

#include <spdlog/spdlog.h>

#include "admin/job_scope.h"
#include "admin/preconditions.h"
#include "engine/state/job_object.h"
#include "job/format_1.h"
#include "job/format_2.h"
#include "job/interlock_keys.h"
#include "job/state_pointer.h"
#include "mount/orphan_copy.h"
#include "publish/move_log.h"
#include "recovery/inherited_evidence.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr std::string_view kPredecessorsValue = "required_predecessors";
constexpr std::string_view kFinishedValue = "is_repair_finished";

// An operator can remove the interlock, and the pointer can be lost with the metadata pool's objects.
bool is_repair_unfinished(const job::Backend& backend, const job::JobCounter& counter,
                          const evidence::Settings& settings) {
  const job::StatePointer pointer(backend, settings.metadata_pool);
  return (pointer.get_series() == counter.get_series() && !pointer.is_finished()) ||
         job::count_interlocked_ranks(backend.store, settings) > 0;
}

// Whether an MDS has run since the job is unknown. Failure id 0 says that one has, unless the job still holds
// the interlock. The job is abandoned, so its plan is not published whatever its planner revision was.
job::JobParameters make_substitute_parameters(const store::FilesystemInfo& filesystem,
                                              const evidence::Settings& settings) {
  return {filesystem.name,  filesystem.id,        0, settings, {}, job::kJobFormatVersion,
          filesystem.epoch, job::kPlannerRevision};
}

bool has_evidence_objects(store::ObjectReader& reader, const engine::JobLocation& location) {
  std::vector<store::ReadRequest> requests;
  for (store::ObjectId& object : publish::list_move_log_shards(location))
    requests.push_back({std::move(object)});
  for (store::ObjectId& object : mount::list_orphan_objects(location))
    requests.push_back({std::move(object)});
  return std::ranges::any_of(reader.read_batch(requests), &store::ReadResult::exists);
}

// A successor may be corrupt too, so it is not opened.
bool is_required_by_successor(const job::Backend& backend, const job::JobCounter& counter, uint64_t number) {
  const std::string key = engine::get_value_key(kPredecessorsValue);
  for (uint64_t later_number = counter.read_number(); later_number > number; --later_number) {
    engine::OmapValues values = engine::read_job_keys(
        {counter.get_store(), backend.runtime, counter.get_job_location(later_number)}, {key});
    const auto bytes = engine::decode_record<std::string>(values[key]);
    if (bytes && std::ranges::count(deserialize<std::vector<uint64_t>>(*bytes), number) > 0) return true;
  }
  return false;
}

void restore_control(const job::ControlObject& control_object, const job::Control& substitute) {
  control_object.create_if_absent(substitute);
  control_object.replace_corrupt_record(substitute);
}

// An earlier release stores no kFinishedValue, and a refused `undo` replaces the latest request.
bool restore_finished_control(const job::RecoveryJob& job) {
  const engine::JobStatus status = job.get_engine_job().get_status();
  if ((status.request != "recover" || status.state != engine::RequestState::kSucceeded) &&
      !job.get_engine_job().get_value(kFinishedValue))
    return false;
  restore_control(job.get_control_object(), {.phase = Phase::kFinished,
                                             .has_started_publication = true,
                                             .has_reopened = true,
                                             .is_recreated = true});
  return true;
}

// A deletion marks the job object, removes all other objects, and then removes the job object.
void restore_job(const job::Backend& backend, const job::JobCounter& counter,
                 const store::FilesystemInfo& filesystem, uint64_t number, bool is_replaced) {
  store::ObjectStore& store = counter.get_store();
  const engine::JobLocation location = counter.get_job_location(number);
  const job::ControlObject control_object(store, location);
  const bool has_control =
      store.read_object({control_object.get_object_id()}).exists && !control_object.is_record_corrupt();
  const bool has_job =
      store.read_object({{location.pool, location.rados_namespace, engine::kJobObjectName}}).exists;
  if (has_control && has_job) return;
  if (has_control) {
    const job::Control control = control_object.read_control();
    if (!control.has_writes() || (job::is_final_phase(control.phase) && !control.may_hold_evidence())) return;
  } else if (has_job) {
    const std::optional<job::RecoveryJob> job = job::RecoveryJob::find_by_number(backend, counter, number);
    if (!job || restore_finished_control(*job) ||
        (is_replaced && job->get_engine_job().get_status().request != "abandon" &&
         !is_required_by_successor(backend, counter, number)))
      return;
  } else if (counter.has_deletion_record(number) || !has_evidence_objects(store, location)) {
    return;
  }
  const evidence::Settings settings = admin::query_job_scope(backend, filesystem);
  if (!is_repair_unfinished(backend, counter, settings)) return;

  admin::require_stopped(filesystem);
  spdlog::warn(
      "job {} has lost an object in the state pool; its writes stay, and a new job must complete the repair",
      number);
  if (!has_control) {
    // Whether a mount has written is unknown, so nothing may be rolled back.
    const job::Control substitute{.phase = is_replaced ? Phase::kRetired : Phase::kAbandoned,
                                  .has_client_writes = true,
                                  .has_started_publication = true,
                                  .holds_evidence = is_replaced,
                                  .is_recreated = true};
    restore_control(control_object, substitute);
    if (has_job) return;
  }
  control_object.update_control([](job::Control& control) {
    if (!job::is_final_phase(control.phase)) control.interrupt_repair(Phase::kAbandoned);
  });
  job::JobParameters parameters = make_substitute_parameters(filesystem, settings);
  if (!is_replaced && job::count_interlocked_ranks(backend.store, settings) == settings.ranks.size())
    parameters.last_failure_id = filesystem.last_failure_id;
  engine::Job::create_or_join(store, location, serialize(parameters), backend.runtime);
}

// A corrupt record equals a lost control object, which reads as Phase::kRetired unless restore_job needs it.
void replace_corrupt_records(const job::Backend& backend, const job::JobCounter& counter,
                             const store::FilesystemInfo& filesystem, uint64_t newest_number) {
  bool has_finished_successor = false;
  for (uint64_t number = newest_number; number > 0; --number) {
    const job::ControlObject control_object(counter.get_store(), counter.get_job_location(number));
    if (control_object.is_record_corrupt()) {
      spdlog::warn("the control record of job {} is corrupt, so the job cannot be resumed", number);
      if (!has_finished_successor) restore_job(backend, counter, filesystem, number, number < newest_number);
      control_object.replace_corrupt_record({.phase = Phase::kRetired, .is_recreated = true});
    }
    has_finished_successor |= control_object.read_control().has_ended_incident();
  }
}

// Unlike restore_lost_job_objects, it abandons no job, and requires no stop after a reopening.
void restore_absent_controls(const job::Backend& backend, const job::JobCounter& counter) {
  const uint64_t newest_number = counter.read_number();
  for (uint64_t number = newest_number; number > 0; --number) {
    const job::ControlObject control_object(counter.get_store(), counter.get_job_location(number));
    if (control_object.is_record_corrupt()) return;
    if (!counter.get_store().read_object({control_object.get_object_id()}).exists) {
      if (number < newest_number) {
        restore_job(backend, counter, backend.cluster.get_filesystem(counter.get_filesystem_name()), number,
                    true);
      } else if (const auto job = job::RecoveryJob::find_by_number(backend, counter, number)) {
        restore_finished_control(*job);
      }
    }
    const job::Control control = control_object.read_control();
    if (control.phase == Phase::kActivating || control.has_ended_incident()) return;
  }
}

}  // namespace

void record_finished_repair(engine::Coordinator& coordinator) { coordinator.set_value(kFinishedValue, "1"); }

void record_required_predecessors(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  std::vector<uint64_t> numbers;
  for (const job::RecoveryJob& predecessor : list_required_predecessors(job))
    numbers.push_back(predecessor.get_number());
  if (!numbers.empty()) coordinator.memoize_value(kPredecessorsValue, [&] { return serialize(numbers); });
}

void restore_lost_job_objects(const job::Backend& backend, const job::JobCounter& counter,
                              const store::FilesystemInfo& filesystem) {
  counter.restore_number();
  const uint64_t newest_number = counter.read_number();
  replace_corrupt_records(backend, counter, filesystem, newest_number);
  for (uint64_t number = newest_number; number > 0; --number) {
    const job::ControlObject control_object(counter.get_store(), counter.get_job_location(number));
    restore_job(backend, counter, filesystem, number, number < newest_number);
    const job::Control control = control_object.read_control();
    if (control.has_ended_incident()) break;
    if (control.has_client_writes && (!job::is_final_phase(control.phase) || control.may_hold_evidence()))
      mount::restore_orphans(counter.get_store(), counter.get_job_location(number));
  }
}

std::string rebuild_job_parameters(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                   const engine::JobLocation& location) {
  job::JobParameters parameters =
      make_substitute_parameters(filesystem, admin::query_job_scope(backend, filesystem));
  // Each release has written its plan and its parameters with the same format version.
  const std::string key = engine::get_value_key(job::kPlanValue);
  engine::OmapValues values =
      engine::read_job_keys({backend.open_state_store(location.pool), backend.runtime, location}, {key});
  if (const auto summary = engine::decode_record<std::string>(values[key])) {
    std::string_view bytes = *summary;
    parameters.format_version = static_cast<uint32_t>(consume_varint(bytes));
  }
  if (parameters.format_version == 1) return job::format_1::encode_parameters(parameters);
  if (parameters.format_version == 2) return job::format_2::encode_parameters(parameters);
  return serialize(parameters);
}

void require_control_object(const job::RecoveryJob& job) {
  restore_absent_controls(job.get_backend(), job.get_counter());
  if (job.get_store().read_object({job.get_control_object().get_object_id()}).exists ||
      !is_repair_unfinished(job.get_backend(), job.get_counter(), job.get_parameters().settings)) {
    return;
  }
  throw Error(fmt::format("job {} has lost its control object, and the repair is unfinished; run `nsrebuild "
                          "recover --restart{}`",
                          job.get_number(), job.format_options()),
              ExitCode::kRefused);
}

}  // namespace nsrebuild::recovery
