#include "publish/object_stage.h"

#include <algorithm>

#include "plan/object_locality.h"
#include "publish/mds_interlock.h"
#include "publish/object_lock.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;

constexpr char kWriteObjectsFunction[] = "write_objects";
constexpr size_t kMaxBatchSize = 512;
constexpr uint64_t kMaxBatchBytes = uint64_t{16} << 20;
// A batch is in memory as changes, as requests, as results and in librados.
constexpr uint64_t kBatchCopyCount = 6;
constexpr uint32_t kObjectWriteCostUs = 500;
constexpr uint32_t kSystemObjectWriteCostUs = 10'000;
constexpr engine::Duration kMaxMdsMapAge = std::chrono::seconds(1);
// On a large cluster each check accepts a random age up to this limit. Some host still queries the monitors
// within about kMaxMdsMapAge, and its failure cancels the tasks of all others.
constexpr engine::Duration kMaxMdsMapAgePerHost = std::chrono::milliseconds(20);
constexpr uint32_t kHostsPerPhaseMarker = 16;
constexpr uint32_t kMarkersPerProcess = 2;  // The second is read if the OSD of the first does not answer.

struct TaskParameters {
  ObjectStage stage;
  uint32_t host_count = 0;
  job::PhaseMarkers markers;
  NSREBUILD_FIELDS(stage, host_count, markers)
};

// What the tasks of one process share.
struct ProcessState {
  std::shared_ptr<job::StalenessCheck> staleness_check;
  std::shared_ptr<job::WriterRegistration> registration;
  uint64_t seed = 0;
};

ObjectScope get_system_scope(const ObjectChange& change) {
  if (removes_mds_interlock(change)) return ObjectScope::kInterlock;
  return is_log_object(change.object) ? ObjectScope::kLogs : ObjectScope::kTables;
}

bool needs_planned_directories(ObjectScope scope) {
  return scope == ObjectScope::kDirectories || scope == ObjectScope::kStatistics ||
         scope == ObjectScope::kSubtree;
}

class ObjectTask {
 public:
  ObjectTask(engine::TaskContext& context, const ProcessState& process, const TaskParameters& parameters)
      : context_(context),
        staleness_check_(*process.staleness_check),
        job_(staleness_check_.get_job()),
        stage_(parameters.stage),
        host_count_(parameters.host_count),
        writer_(process.registration, stage_.required_phase, choose_markers(parameters.markers, process.seed),
                [this] { check_precondition(); }) {}

  void write_range() {
    const uint64_t max_batch_bytes = std::min(kMaxBatchBytes, context_.get_memory_budget() / kBatchCopyCount);
    const size_t max_batch_size = context_.scale_batch_size(kMaxBatchSize);
    const auto cursor = context_.open_cursor(stage_.dataset, context_.get_range());
    while (cursor->is_valid()) {
      std::vector<ObjectChange> batch;
      uint64_t last_key = 0;
      for (uint64_t bytes = 0; cursor->is_valid() && batch.size() < max_batch_size && bytes < max_batch_bytes;
           cursor->advance()) {
        last_key = cursor->get_key();
        bytes += cursor->get_payload().size();
        batch.push_back(deserialize<ObjectChange>(cursor->get_payload()));
      }
      if (stage_.scope != ObjectScope::kAll) remove_out_of_scope(batch);
      write_changes(writer_, batch, stage_.mode,
                    [this](std::span<const ObjectChange* const> changes) { return read_locks(changes); });
      context_.add_counter("objects", std::count_if(batch.begin(), batch.end(), [](const auto& change) {
                             return change.part_index == 0;
                           }));
      if (cursor->is_valid() && cursor->get_key() != last_key && !context_.checkpoint(cursor->get_key()))
        return;
    }
  }

 private:
  // Outside a subtree, a file's backtrace needs no lookup: no listing depends on it.
  bool needs_lookup(const ObjectChange& change) const {
    return stage_.scope == ObjectScope::kSubtree ||
           change.object.pool == job_.get_parameters().settings.metadata_pool;
  }

  void remove_out_of_scope(std::vector<ObjectChange>& batch) {
    if (stage_.dataset == plan::kSystemChangesDataset) {
      std::erase_if(batch,
                    [&](const ObjectChange& change) { return get_system_scope(change) != stage_.scope; });
      return;
    }
    if (stage_.scope == ObjectScope::kCreations) {
      std::erase_if(batch, [](const ObjectChange& change) { return change.prior_version.has_value(); });
      return;
    }
    if (!planned_directories_) planned_directories_ = context_.open_table(plan::kPlannedDirectoriesDataset);
    std::vector<cephfs::InodeNumber> directories;
    for (const ObjectChange& change : batch) {
      if (needs_lookup(change)) directories.push_back(change.directory);
    }
    const auto selected = select_planned_directories(*planned_directories_, directories, stage_.subtree);
    std::erase_if(batch, [&](const ObjectChange& change) {
      const bool is_selected = !needs_lookup(change) || selected.contains(change.directory);
      return is_selected == (stage_.scope == ObjectScope::kStatistics);
    });
  }

  // A process keeps to the same markers, whose OSDs it is connected to.
  std::vector<store::ObjectId> choose_markers(const job::PhaseMarkers& markers, uint64_t process_seed) const {
    std::vector<store::ObjectId> objects;
    for (uint32_t offset = 0; offset < std::min(markers.count, kMarkersPerProcess); ++offset)
      objects.push_back(
          job_.get_control_object().get_marker_object(markers, (process_seed + offset) % markers.count));
    return objects;
  }

  void check_precondition() {
    if (stage_.mode != WriteMode::kInvalidate) {
      const uint64_t random_number = job_.get_backend().runtime.generate_random();
      const engine::Duration random_age = kMaxMdsMapAgePerHost * (random_number % (host_count_ + 1));
      staleness_check_.confirm_not_stale(std::max(kMaxMdsMapAge, random_age));
    }
    context_.get_store().read_batch({});  // Throws engine::Interrupted if the attempt is cancelled.
  }

  std::vector<bool> read_locks(std::span<const ObjectChange* const> changes) {
    if (stage_.mode != WriteMode::kApply || !job_.get_control_object().read_control().has_client_writes)
      return std::vector<bool>(changes.size());
    std::vector<bool> is_skipped = read_object_locks(context_.get_store(), job_.get_location(), changes);
    if (stage_.scope == ObjectScope::kCreations && stage_.required_phase == job::Phase::kReopening)
      skip_complete_objects(changes, is_skipped);
    return is_skipped;
  }

  // The finalization of a mount's writes changes objects without locking them. The comparison of the pools
  // notices another program's change.
  void skip_complete_objects(std::span<const ObjectChange* const> changes, std::vector<bool>& is_skipped) {
    std::vector<store::ReadRequest> requests;
    for (const ObjectChange* change : changes) {
      const bool is_metadata = change->object.pool == job_.get_parameters().settings.metadata_pool;
      requests.push_back({.object = change->object, .xattrs = !is_metadata, .omap_header = is_metadata});
    }
    const std::vector<store::ReadResult> objects = context_.get_store().read_batch(requests);
    for (size_t index = 0; index < objects.size(); ++index) {
      if (objects[index].exists && !job::is_placeholder(objects[index])) is_skipped[index] = true;
    }
  }

  engine::TaskContext& context_;
  job::StalenessCheck& staleness_check_;
  const job::RecoveryJob& job_;
  const ObjectStage& stage_;
  const uint32_t host_count_;
  job::FilesystemWriter writer_;
  std::unique_ptr<engine::Table> planned_directories_;
};

}  // namespace

bool is_log_object(const store::ObjectId& object) {
  return cephfs::parse_object_name(object.name).has_value();
}

void register_object_task(engine::TaskRegistry& registry,
                          const std::shared_ptr<job::StalenessCheck>& staleness_check) {
  const job::RecoveryJob& job = staleness_check->get_job();
  const ProcessState process{staleness_check, std::make_shared<job::WriterRegistration>(job),
                             job.get_backend().runtime.generate_random()};
  registry[kWriteObjectsFunction] = [process](engine::TaskContext& context) {
    const auto parameters = deserialize<TaskParameters>(context.get_stage_parameters());
    process.registration->hold_entry([&] { ObjectTask(context, process, parameters).write_range(); });
  };
}

void run_object_stage(engine::StageRunner& runner, const job::RecoveryJob& job, const std::string& name,
                      const std::string& progress_label, const ObjectStage& stage) {
  const bool is_system = stage.dataset == plan::kSystemChangesDataset;
  engine::StageSpec spec{.name = name,
                         .function = kWriteObjectsFunction,
                         .progress_label = progress_label,
                         .inputs = {stage.dataset},
                         .record_cost_us = is_system ? kSystemObjectWriteCostUs : kObjectWriteCostUs};
  if (needs_planned_directories(stage.scope)) spec.side_inputs.emplace_back(plan::kPlannedDirectoriesDataset);
  const evidence::Settings& settings = job.get_parameters().settings;
  const plan::PrimaryHosts hosts =
      is_system ? plan::PrimaryHosts() : plan::find_primary_hosts(settings, runner.get_placement());
  TaskParameters parameters{stage, static_cast<uint32_t>(hosts.names.size())};
  if (parameters.host_count > 0 && !settings.has_inode_ordered_objects) {
    plan::HostOrder(settings, hosts)
        .assign_pg_tasks(runner, job.read_plan_summary().value().object_change_count, spec);
  }
  if (stage.mode != WriteMode::kCheckRevert && parameters.host_count > kHostsPerPhaseMarker) {
    parameters.markers = job.get_control_object().provide_markers(
        stage.required_phase, {job.get_backend().runtime.generate_random(),
                               (parameters.host_count - 1) / kHostsPerPhaseMarker + 1});
  }
  spec.parameters = serialize(parameters);
  runner.run_stage(spec);
}

void restore_created_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::Control control =
      job.get_control_object().require_phase(job::Phase::kPublishing, job::Phase::kReopening);
  const uint64_t attempt = coordinator.increment_value("restoration_attempt_count");
  run_object_stage(coordinator, job, "restore_created_objects." + std::to_string(attempt),
                   control.phase == job::Phase::kPublishing ? "publish" : "reopen",
                   {.dataset = std::string(plan::kObjectChangesDataset),
                    .required_phase = control.phase,
                    .scope = ObjectScope::kCreations});
}

}  // namespace nsrebuild::publish
