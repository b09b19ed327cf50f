#include "recovery/outside_writes.h"

#include <fmt/format.h>

#include "engine/envelope.h"
#include "engine/failure.h"
#include "job/own_writes.h"
#include "job/staleness.h"
#include "recovery/change_attribution.h"
#include "recovery/created_objects.h"
#include "recovery/pool_versions.h"
#include "recovery/recovery.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kProgressLabel[] = "check";
constexpr char kOutsideWriteValue[] = "outside_write";
constexpr char kTargetValue[] = "comparison_target";

// A point of a job at which it records the state of the pools.
struct BaselinePoint {
  std::string_view value_name;
  std::string_view description;
  std::vector<std::string> format_1_object_names;  // Latest first.
};
const BaselinePoint kScanStart{
    job::kScanBaselineValue, "the scan began", {"pool_versions.1", "pool_versions.0"}};
const BaselinePoint kRepairEnd{"repair_baseline", "the repair ended", {"pool_versions.2"}};

scan::PoolBaseline query_baseline(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                  std::string manifest_dataset, const char* progress_label = kProgressLabel) {
  const uint64_t epoch = job.get_backend().cluster.wait_for_latest_osd_map();
  return {epoch, query_pool_versions(coordinator, job, epoch, progress_label), std::move(manifest_dataset)};
}

struct ComparisonTarget {
  std::string continuity;  // engine::kContinuityValue.
  std::string point_name;
  scan::PoolBaseline state;
  NSREBUILD_FIELDS(continuity, point_name, state)
};

// Returns the state that the pools are compared at. After a takeover it is that of the previous coordinator:
// the job and its mounts keep changing the versions, so each coordinator would otherwise start again.
scan::PoolBaseline select_target(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                 const BaselinePoint& point, const std::string& manifest_dataset) {
  const std::string continuity = coordinator.get_value(engine::kContinuityValue).value_or("");
  // Until the plan is sealed, a takeover may scan objects again.
  if (const auto stored = coordinator.get_value(kTargetValue);
      stored && coordinator.get_value(job::kPlanValue)) {
    auto target = deserialize<ComparisonTarget>(*stored);
    if (target.continuity == continuity && target.point_name == point.value_name)
      return std::move(target.state);
  }
  ComparisonTarget target{continuity, std::string(point.value_name),
                          query_baseline(coordinator, job, manifest_dataset)};
  coordinator.set_value(kTargetValue, serialize(target));
  return std::move(target.state);
}

// A baseline of format 1 has no manifests.
std::optional<scan::PoolBaseline> read_baseline(const job::RecoveryJob& job, const BaselinePoint& point) {
  if (const auto value = job.get_engine_job().get_value(point.value_name))
    return deserialize<scan::PoolBaseline>(*value);
  for (const std::string& name : point.format_1_object_names) {
    const store::ObjectId object{job.get_location().pool, job.get_location().rados_namespace, name};
    const auto pools = engine::decode_record<std::map<store::PoolId, std::vector<std::optional<uint64_t>>>>(
        job.get_backend().store.read_object({.object = object, .data = store::ByteRange{}}).data);
    if (!pools) continue;
    scan::PoolBaseline baseline;
    for (const auto& [pool, versions] : *pools) {
      for (const auto& version : versions) baseline.versions[pool].push_back(version.value_or(UINT64_MAX));
    }
    return baseline;
  }
  return std::nullopt;
}

// Returns null once an MDS may have written, or the job is being undone or replaced.
const BaselinePoint* find_current_point(const job::RecoveryJob& job) {
  const job::Phase phase = job.get_control_object().read_control().phase;
  if (phase > job::Phase::kRepaired) return nullptr;
  // Only a repair that is meant to stay offline records its end.
  return phase == job::Phase::kRepaired && read_baseline(job, kRepairEnd) ? &kRepairEnd : &kScanStart;
}

scan::PoolComparison make_comparison(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                     const scan::PoolVersions& versions) {
  return {coordinator,
          job.get_backend().cluster,
          job.get_parameters().settings,
          job.get_parameters().scan_options,
          kProgressLabel,
          versions};
}

// For a baseline with the versions of the repair's end and the manifest of the scan. Every write since is an
// outside one, but an object of the manifest may have been removed by the plan.
std::optional<scan::ChangedObject> find_change_since_repair(engine::Coordinator& coordinator,
                                                            const std::string& changes_dataset) {
  for (const auto cursor = coordinator.open_cursor(changes_dataset, {}); cursor->is_valid();
       cursor->advance()) {
    if (auto change = deserialize<scan::ChangedObject>(cursor->get_payload()); !change.is_removed)
      return change;
  }
  if (auto change = find_outside_change(coordinator, changes_dataset, kProgressLabel)) return change;
  return find_missing_created_object(coordinator, changes_dataset, kProgressLabel);
}

// A mount may start to write during the comparison.
std::optional<scan::ChangedObject> find_changed_object(engine::Coordinator& coordinator,
                                                       const job::RecoveryJob& job,
                                                       const BaselinePoint& point,
                                                       const scan::PoolBaseline& recorded,
                                                       const scan::PoolVersions& versions) {
  const scan::PoolComparison comparison = make_comparison(coordinator, job, versions);
  if (&point == &kRepairEnd && recorded.manifest_dataset == scan::kManifestDataset)
    return find_change_since_repair(coordinator, comparison.list_changed_objects(recorded, true));
  const auto has_own_writes = [&] {
    return &point == &kScanStart && job.get_control_object().read_control().has_writes();
  };
  if (!has_own_writes()) {
    auto change = scan::read_first_change(coordinator, comparison.list_changed_objects(recorded, false));
    if (!has_own_writes()) return change;
  }
  return find_outside_change(coordinator, comparison.list_changed_objects(recorded, true), kProgressLabel);
}

std::optional<std::string> describe_change(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                           const BaselinePoint& point, bool omits_data_pools) {
  const std::optional<scan::PoolBaseline> recorded = read_baseline(job, point);
  if (!recorded) return "its record of the PG versions has been lost";
  scan::PoolBaseline current = select_target(coordinator, job, point, recorded->manifest_dataset);
  if (omits_data_pools && job.get_control_object().read_control().has_writes()) {
    current.osd_map_epoch = recorded->osd_map_epoch;
    for (const store::PoolId pool : job.get_parameters().settings.data_pools)
      current.versions[pool] = recorded->versions.at(pool);
  }
  const std::vector<std::string> pg_ids = scan::list_changed_pgs(recorded->versions, current.versions);
  if (pg_ids.empty()) return std::nullopt;
  if (recorded->manifest_dataset.empty()) return "another program may have written to PG " + pg_ids.front();
  if (const auto change = find_changed_object(coordinator, job, point, *recorded, current.versions))
    return "another program has " + scan::describe_change(job.get_backend().cluster, *change);
  coordinator.set_value(point.value_name, serialize(current));
  return std::nullopt;
}

}  // namespace

void read_without_outside_writes(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                 const std::function<void()>& read_filesystem) {
  coordinator.memoize_value(kScanStart.value_name, [&] {
    return serialize(query_baseline(coordinator, job, scan::kManifestDataset, "fence"));
  });
  std::exception_ptr failure;
  try {
    read_filesystem();
  } catch (const Error& error) {
    // A stage fails if an object contradicts the evidence, and would fail again on every resume.
    if (engine::classify_exception(error).kind != engine::FailureKind::kFatal ||
        error.get_exit_code() != ExitCode::kFailure) {
      throw;
    }
    failure = std::current_exception();
  }
  require_no_outside_write(coordinator, job);
  if (failure) std::rethrow_exception(failure);
}

void record_repaired_pools(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  scan::PoolBaseline baseline = query_baseline(coordinator, job, scan::kManifestDataset);
  // Otherwise the scan's manifest and the plan name every object.
  if (job.get_control_object().read_control().has_client_writes) {
    baseline.manifest_dataset = make_comparison(coordinator, job, baseline.versions).write_manifests();
    // Later requests can read the datasets of sealed stages.
    coordinator.seal_datasets({}, baseline.manifest_dataset, "");
  }
  coordinator.set_value(kRepairEnd.value_name, serialize(baseline));
}

void require_no_outside_write(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                              bool omits_data_pools) {
  if (const auto reason = read_outside_write(job)) job::throw_stale_job(job, *reason);
  const BaselinePoint* point = find_current_point(job);
  if (point == nullptr) return;
  const std::optional<std::string> change = describe_change(coordinator, job, *point, omits_data_pools);
  if (!change || find_current_point(job) != point) return;
  job::require_not_stale(job);  // It names an MDS, if that is the writer.
  const std::string reason = fmt::format("{} since {}", *change, point->description);
  coordinator.set_value(kOutsideWriteValue, reason);
  job::throw_stale_job(job, reason);
}

std::optional<std::string> read_outside_write(const job::RecoveryJob& job) {
  std::string reason = job.get_control_object().read_control().outside_write;
  return reason.empty() ? job.get_engine_job().get_value(kOutsideWriteValue) : std::move(reason);
}

std::optional<std::string> find_outside_write(const job::RecoveryJob& job,
                                              const engine::WorkerOptions& worker) {
  if (auto reason = read_outside_write(job)) return reason;
  const BaselinePoint* point = find_current_point(job);
  if (point == nullptr || !job.get_engine_job().get_value(job::kPlanValue)) return std::nullopt;
  // The job's own writes have changed the versions. A check would replace a request that is to be joined, and
  // while a mount writes, the driver would repeat all of its reads.
  const job::Control control = job.get_control_object().read_control();
  const bool is_running = job.get_engine_job().get_status().state == engine::RequestState::kRunning;
  if (control.has_writes() && (is_running || control.mount)) return std::nullopt;
  try {
    const std::optional<scan::PoolBaseline> recorded = read_baseline(job, *point);
    if (recorded && scan::list_changed_pgs(recorded->versions, query_pool_versions(job)).empty())
      return std::nullopt;
    run_request(job, {RequestKind::kCheck}, worker);
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kRefused && !engine::is_transient(error)) throw;
  }
  return read_outside_write(job);
}

}  // namespace nsrebuild::recovery
