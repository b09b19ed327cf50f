#include "recovery/outside_writes.h"

#include <fmt/format.h>

#include "engine/envelope.h"
#include "engine/failure.h"
#include "job/fence_check.h"
#include "recovery/concurrency.h"
#include "recovery/recovery.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kPhase[] = "check";
constexpr char kOutsideWriteValue[] = "outside_write";

// A point of a job after which it writes nothing to the filesystem for some time.
struct BaselinePoint {
  std::string_view value_name;
  std::string_view description;
  std::vector<std::string> format_1_object_names;  // Latest first.
};
const BaselinePoint kScanStart{"scan_baseline", "the scan began", {"pool_versions.1", "pool_versions.0"}};
const BaselinePoint kRepairEnd{"repair_baseline", "the repair ended", {"pool_versions.2"}};

// Returns null if the job's own writes may have outdated every baseline.
const BaselinePoint* find_current_point(const job::RecoveryJob& job) {
  const job::Control control = job.get_control_object().read_control();
  if (control.phase == job::Phase::kRepaired) return &kRepairEnd;
  return control.has_writes() ? nullptr : &kScanStart;
}

scan::PoolVersions query_pool_versions(const job::RecoveryJob& job) {
  const merge::Settings& settings = job.get_parameters().settings;
  scan::PoolVersions versions{{settings.metadata_pool, {}}};
  for (const store::PoolId pool : settings.data_pools) versions[pool];
  std::vector<std::function<void()>> queries;
  for (auto& entry : versions) {
    queries.emplace_back([&] { entry.second = job.get_backend().cluster.query_pg_versions(entry.first); });
  }
  run_concurrently(job.get_backend().runtime, queries);
  return versions;
}

scan::PoolBaseline query_baseline(const job::RecoveryJob& job, std::string manifest_dataset) {
  return {job.get_backend().cluster.wait_for_latest_osd_map(), query_pool_versions(job),
          std::move(manifest_dataset)};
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

scan::PoolComparison make_comparison(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                     const scan::PoolVersions& versions) {
  return {coordinator, job.get_backend().cluster, job.get_parameters().settings, kPhase, versions};
}

std::optional<std::string> describe_change(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                           const BaselinePoint& point) {
  const std::optional<scan::PoolBaseline> recorded = read_baseline(job, point);
  if (!recorded && &point == &kRepairEnd) return std::nullopt;  // The repair was not meant to stay offline.
  if (!recorded) return "its record of the PG versions has been lost";
  const scan::PoolBaseline current = query_baseline(job, recorded->manifest_dataset);
  const std::vector<std::string> pg_ids = scan::list_changed_pgs(recorded->versions, current.versions);
  if (pg_ids.empty()) return std::nullopt;
  if (recorded->manifest_dataset.empty()) return "another program may have written to PG " + pg_ids.front();
  if (const auto change = make_comparison(coordinator, job, current.versions).find_changed_object(*recorded))
    return "another program has " + *change;
  coordinator.set_value(point.value_name, serialize(current));
  return std::nullopt;
}

}  // namespace

void read_without_outside_writes(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                 const std::function<void()>& read_filesystem) {
  coordinator.memoize_value(kScanStart.value_name,
                            [&] { return serialize(query_baseline(job, scan::kManifestDataset)); });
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
  scan::PoolBaseline baseline = query_baseline(job, "");
  baseline.manifest_dataset = make_comparison(coordinator, job, baseline.versions).write_manifests();
  // Later requests can read the datasets of sealed stages.
  coordinator.seal_datasets({}, baseline.manifest_dataset, "");
  coordinator.set_value(kRepairEnd.value_name, serialize(baseline));
}

void require_no_outside_write(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (const auto reason = coordinator.get_value(kOutsideWriteValue)) job::throw_stale_job(job, *reason);
  const BaselinePoint* point = find_current_point(job);
  if (point == nullptr) return;
  const std::optional<std::string> change = describe_change(coordinator, job, *point);
  // A mount may have started to write during the comparison.
  if (!change || find_current_point(job) != point) return;
  job::require_not_stale(job);  // It names an MDS, if that is the writer.
  const std::string reason = fmt::format("{} since {}", *change, point->description);
  coordinator.set_value(kOutsideWriteValue, reason);
  job::throw_stale_job(job, reason);
}

std::optional<std::string> read_outside_write(const job::RecoveryJob& job) {
  return job.get_engine_job().get_value(kOutsideWriteValue);
}

std::optional<std::string> find_outside_write(const job::RecoveryJob& job,
                                              const engine::WorkerOptions& worker) {
  if (auto reason = read_outside_write(job)) return reason;
  const BaselinePoint* point = find_current_point(job);
  if (point == nullptr || !job.get_engine_job().get_value(job::kPlanValue)) return std::nullopt;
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
