#include "recovery/replica_comparison.h"

#include <fmt/format.h>

#include "admin/pool_conditions.h"
#include "recovery/replica_counts.h"
#include "recovery/replica_digests.h"
#include "recovery/replica_selection.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kCompareFunction[] = "compare_replicas";
constexpr char kReportFunction[] = "report_replicas";
constexpr char kComparedObjectsCounter[] = "compared_objects";
constexpr char kCopyReadsCounter[] = "copy_reads";
constexpr char kUnreadPgsValue[] = "unread_replica_pgs";
constexpr char kReplicatedPoolsValue[] = "replicated_pools";
// An OSD map epoch in which every OSD that is up has returned its copies.
constexpr char kSettledEpochValue[] = "compared_replicas_epoch";
constexpr char kUndersizedStartValue[] = "had_undersized_pg";
constexpr size_t kMaxUnreadPgCount = 10'000;
constexpr size_t kBatchSize = 1024;
constexpr size_t kMaxDescribedPgCount = 10;
// A refusal stores this many objects. The PG of a further one needs a deep scrub.
constexpr size_t kMaxStoredObjectCount = 1024;
// Counted from the job's start, so it delays only a small filesystem.
constexpr std::chrono::seconds kOsdRestartTimeout{30};
constexpr std::chrono::milliseconds kOsdPollInterval{500};

// An object with a copy that differs or could not be read.
struct ComparedObject {
  store::ReplicaRequest request;  // First, so that the record also decodes as a request.
  store::ReplicaResult result;
  NSREBUILD_FIELDS(request, result)
};

struct ComparisonParameters {
  std::string input_dataset;
  std::string unread_dataset;
  std::string difference_dataset;
  std::map<store::PoolId, uint32_t>
      copy_counts;  // Of the pools whose objects may be in kReplicaDigestsDataset.
  NSREBUILD_FIELDS(input_dataset, unread_dataset, difference_dataset, copy_counts)
};

store::PoolId get_key_pool(uint64_t key) { return static_cast<store::PoolId>(key >> 32); }

void compare_objects(engine::TaskContext& context, store::ReplicaComparator& comparator) {
  const auto parameters = deserialize<ComparisonParameters>(context.get_stage_parameters());
  bool waits_for_recovery = true;
  const auto cursor = context.open_cursor(parameters.input_dataset, context.get_range());
  std::optional<engine::GroupReader<NamedDigest>> digest_reader;
  if (!parameters.copy_counts.empty()) digest_reader.emplace(context, kReplicaDigestsDataset);
  while (cursor->is_valid()) {
    std::vector<uint64_t> keys;
    std::vector<store::ReplicaRequest> requests;
    const store::PoolId pool = get_key_pool(cursor->get_key());
    const auto copy_count = parameters.copy_counts.find(pool);
    for (size_t key_count = 0;
         cursor->is_valid() && get_key_pool(cursor->get_key()) == pool && key_count < kBatchSize;
         ++key_count) {
      const uint64_t key = cursor->get_key();
      std::vector<NamedDigest> digests;
      if (digest_reader)
        digest_reader->read_group(key, [&](NamedDigest&& digest) { digests.push_back(std::move(digest)); });
      for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
        std::string_view payload = cursor->get_payload();
        store::ReplicaRequest request;
        consume_serialized(payload, request);
        if (copy_count != parameters.copy_counts.end() &&
            has_equal_copies(digests, request.name, copy_count->second))
          continue;
        keys.push_back(key);
        requests.push_back(std::move(request));
      }
    }
    const std::vector<store::ReplicaResult> results =
        requests.empty() ? std::vector<store::ReplicaResult>()
                         : comparator.compare_copies(pool, requests, waits_for_recovery);
    // The engine does not see the operations of the comparator's client.
    context.add_counter(kComparedObjectsCounter, results.size());
    for (size_t index = 0; index < results.size(); ++index) {
      const store::ReplicaResult& result = results[index];
      context.add_counter(kCopyReadsCounter, result.read_count);
      const ComparedObject object{requests[index], result};
      if (!result.difference.empty()) {
        context.get_output(parameters.difference_dataset).append_record(keys[index], object);
      } else if (result.is_undersized || !result.unread_osds.empty()) {
        context.get_output(parameters.unread_dataset).append_record(keys[index], object);
      }
      waits_for_recovery &= result.unread_osds.empty();
    }
    if (cursor->is_valid() && !context.checkpoint(cursor->get_key())) return;
  }
}

// Writes one finding for each PG. An OSD that has failed during the job leaves none, because the audit log
// must not depend on faults; read_unread_replica_pgs names its PGs.
void report_unread_copies(engine::TaskContext& context) {
  const auto [has_earlier_failure, had_undersized_pg] =
      deserialize<std::pair<bool, bool>>(context.get_stage_parameters());
  for (auto cursor = context.open_cursor(kUnreadReplicasDataset, {}); cursor->is_valid();) {
    const auto first = deserialize<ComparedObject>(cursor->get_payload());
    uint64_t object_count = 0;
    std::set<int32_t> osds;
    for (; cursor->is_valid(); cursor->advance(), ++object_count) {
      const store::ReplicaResult result = deserialize<ComparedObject>(cursor->get_payload()).result;
      if (result.pg_id != first.result.pg_id) break;
      // Otherwise they replace an OSD that has failed during the job.
      if (had_undersized_pg || !result.is_undersized)
        osds.insert(result.unread_osds.begin(), result.unread_osds.end());
    }
    if (osds.empty() && !has_earlier_failure) continue;
    const std::string cause = osds.empty()
                                  ? "an OSD is down"
                                  : fmt::format("osd.{} returned no copy", fmt::join(osds, " and osd."));
    context.get_output(rules::kAuditDataset)
        .append_record(0, rules::AuditRecord{
                              .finding = audit::Finding::kReplicaUnreadable,
                              .detail = fmt::format("PG {}: {}; {} objects, such as {}", first.result.pg_id,
                                                    cause, object_count, first.request.name)});
  }
}

void require_no_difference(engine::DatasetReader& datasets, const job::RecoveryJob& job,
                           const std::string& dataset) {
  uint64_t object_count = 0;
  std::set<std::string> pg_ids;
  std::vector<std::string> examples;
  std::vector<admin::DifferingObject> stored_objects;
  std::set<std::string> further_pg_ids;
  for (auto cursor = datasets.open_cursor(dataset, {}); cursor->is_valid();
       cursor->advance(), ++object_count) {
    const auto [request, result] = deserialize<ComparedObject>(cursor->get_payload());
    if (stored_objects.size() < kMaxStoredObjectCount) {
      stored_objects.push_back({get_key_pool(cursor->get_key()), result.pg_id, request});
    } else {
      further_pg_ids.insert(result.pg_id);
    }
    if (pg_ids.insert(result.pg_id).second && examples.size() < kMaxDescribedPgCount)
      examples.push_back(fmt::format("of {} in PG {}, {}", request.name, result.pg_id, result.difference));
  }
  if (pg_ids.empty()) return;
  const std::string message =
      fmt::format("the copies of {} objects differ ({}). Repair the PGs {}; {}", object_count,
                  fmt::join(examples, "; "), fmt::join(pg_ids, " "), admin::kPgRepairAdvice);
  admin::InconsistentPgsError(message, further_pg_ids, stored_objects).store_refusal(job);
  admin::require_no_stored_refusal(job);
}

std::set<std::string> list_undersized_pgs(store::Cluster& cluster, store::PoolId pool) {
  const size_t size = cluster.get_pool(pool).size;
  std::set<std::string> pg_ids;
  for (const store::PgPlacement& placement : cluster.list_pg_placements(pool)) {
    if (placement.replica_osds.size() + 1 < size) pg_ids.insert(placement.pg_id);
  }
  return pg_ids;
}

// The pools with replicas, and the OSDs that were down when the job began.
using ReplicatedPools = std::pair<std::set<store::PoolId>, std::map<int32_t, uint32_t>>;

std::set<store::PoolId> read_replicated_pools(engine::Coordinator& coordinator) {
  return deserialize<ReplicatedPools>(coordinator.get_value(kReplicatedPoolsValue).value()).first;
}

// Returns whether a copy could not be read.
bool run_comparison(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                    const std::string& stage_name, const std::string& progress_label,
                    const std::string& input_dataset, const std::string& unread_dataset,
                    const std::map<store::PoolId, uint32_t>& copy_counts = {}) {
  const ComparisonParameters parameters{input_dataset, unread_dataset, stage_name + ".differences",
                                        copy_counts};
  coordinator.run_stage({.name = stage_name,
                         .function = kCompareFunction,
                         .progress_label = progress_label,
                         .parameters = serialize(parameters),
                         .inputs = {input_dataset},
                         .joined_inputs = copy_counts.empty() ? engine::DatasetNames()
                                                              : engine::DatasetNames{kReplicaDigestsDataset},
                         .record_cost_us = 300});
  require_no_difference(coordinator, job, parameters.difference_dataset);
  std::vector<std::string> pg_ids;
  for (auto cursor = coordinator.open_cursor(unread_dataset, {});
       cursor->is_valid() && pg_ids.size() < kMaxUnreadPgCount; cursor->advance()) {
    std::string pg_id = deserialize<ComparedObject>(cursor->get_payload()).result.pg_id;
    if (pg_ids.empty() || pg_ids.back() != pg_id) pg_ids.push_back(std::move(pg_id));
  }
  coordinator.set_value(kUnreadPgsValue, serialize(pg_ids));
  return !pg_ids.empty();
}

}  // namespace

void register_replica_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  register_replica_selection_task(registry);
  register_replica_count_task(registry, job.get_backend().cluster);
  register_replica_digest_task(registry, job.get_backend().cluster);
  registry[kCompareFunction] = [&cluster = job.get_backend().cluster](engine::TaskContext& context) {
    compare_objects(context, *cluster.get_replica_comparator());
  };
  registry[kReportFunction] = report_unread_copies;
}

ReplicaComparison::ReplicaComparison(engine::Coordinator& coordinator, const job::RecoveryJob& job)
    : coordinator_(coordinator),
      job_(job),
      comparator_(job.get_backend().cluster.get_replica_comparator()),
      start_time_(job.get_backend().runtime.get_monotonic_time()) {
  if (comparator_ == nullptr) return;
  const std::string value = coordinator.memoize_value(kReplicatedPoolsValue, [&] {
    const evidence::Settings& settings = job.get_parameters().settings;
    std::set<store::PoolId> pools;
    for (const store::PoolInfo& pool : job.get_backend().cluster.list_pools()) {
      const bool is_used =
          pool.id == settings.metadata_pool || std::ranges::count(settings.data_pools, pool.id) > 0;
      if (is_used && !pool.erasure_coded && pool.size > 1) pools.insert(pool.id);
    }
    std::map<int32_t, uint32_t> osds;
    if (!pools.empty()) osds = comparator_->query_down_osds();
    // An OSD that is out and replaced, or that serves other pools, has none of the copies.
    const auto is_complete = [&](store::PoolId pool) {
      return list_undersized_pgs(job.get_backend().cluster, pool).empty();
    };
    const bool has_undersized_pg = !std::ranges::all_of(pools, is_complete);
    if (!has_undersized_pg) osds.clear();
    if (!pools.empty()) coordinator.set_value(kUndersizedStartValue, serialize(has_undersized_pg));
    return serialize(std::pair(pools, osds));
  });
  std::tie(pools_, down_osds_) = deserialize<ReplicatedPools>(value);
}

// A data pool has many more PGs, and the log of one rarely has an object that is absent.
void ReplicaComparison::enable_replica_reads() const {
  const store::PoolId pool = job_.get_parameters().settings.metadata_pool;
  if (!pools_.contains(pool)) return;
  coordinator_.memoize_value("replica_reads_enabled", [&] {
    comparator_->enable_replica_reads(pool);
    return std::string();
  });
}

// Returns whether an OSD has been down ever since the job began.
bool ReplicaComparison::wait_for_down_osds() const {
  while (!down_osds_.empty()) {
    const std::map<int32_t, uint32_t> current_osds = comparator_->query_down_osds();
    const auto osd = std::ranges::find_first_of(down_osds_, current_osds);
    if (osd == down_osds_.end()) break;
    if (job_.get_backend().runtime.get_monotonic_time() - start_time_ > kOsdRestartTimeout) return true;
    coordinator_.wait_with_reason(fmt::format("osd.{} to start, to compare its copies", osd->first),
                                  kOsdPollInterval);
  }
  return false;
}

void ReplicaComparison::compare_planned_objects(plan::PlanSummary& summary) const {
  if (pools_.empty()) return;
  const evidence::Settings& settings = job_.get_parameters().settings;
  const uint64_t request_count = select_replica_requests(coordinator_, settings, pools_);
  const std::string has_earlier_failure =
      coordinator_.memoize_value("has_earlier_osd_failure", [&] { return serialize(wait_for_down_osds()); });
  // The probes of the comparison count as writes. Its refusal comes first, because it names the objects.
  find_omitted_objects();
  for (const store::PoolId pool : pools_) comparator_->require_readable_replicas(pool);
  std::map<store::PoolId, uint32_t> copy_counts;
  if (const store::PoolId pool = settings.metadata_pool; pools_.contains(pool)) {
    digest_replicas(coordinator_, *comparator_, pool, request_count);
    copy_counts[pool] = job_.get_backend().cluster.get_pool(pool).size;
  }
  if (!run_comparison(coordinator_, job_, kCompareFunction, "plan", std::string(kReplicaRequestsDataset),
                      kUnreadReplicasDataset, copy_counts)) {
    return;
  }
  engine::StageResult result = coordinator_.run_stage(
      {.name = kReportFunction,
       .function = kReportFunction,
       .progress_label = "plan",
       .parameters =
           has_earlier_failure + coordinator_.get_value(kUndersizedStartValue).value_or(serialize(true)),
       .joined_inputs = {kUnreadReplicasDataset},
       .tasks = {{.description = "unread copies"}}});
  if (const uint64_t count = result.record_counts[std::string(rules::kAuditDataset)])
    summary.finding_counts[audit::Finding::kReplicaUnreadable] = count;
}

std::vector<std::string> ReplicaComparison::find_omitted_objects() const {
  return deserialize<std::vector<std::string>>(coordinator_.memoize_value("omitted_objects", [&] {
    // Such a PG cannot be repaired, and has the finding replica-unreadable for the objects that the plan
    // creates.
    std::set<std::string> skipped_pg_ids;
    if (!down_osds_.empty())
      skipped_pg_ids =
          list_undersized_pgs(job_.get_backend().cluster, job_.get_parameters().settings.metadata_pool);
    const auto totals = deserialize<scan::ScanTotals>(coordinator_.get_value(job::kScanTotalsValue).value());
    return serialize(list_omitted_objects(coordinator_, job_, totals.listed_object_count, skipped_pg_ids));
  }));
}

void ReplicaComparison::require_complete_scan() const {
  if (pools_.empty() || !coordinator_.get_value(job::kScanTotalsValue)) return;
  admin::require_no_stored_refusal(job_);
  require_no_omission(job_, find_omitted_objects());
  if (pools_.contains(job_.get_parameters().settings.metadata_pool))
    require_complete_dirfrags(coordinator_, job_);
}

void require_equal_replicas(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (!coordinator.open_cursor(kUnreadReplicasDataset, {})->is_valid()) return;
  admin::require_no_stored_refusal(job);
  const std::string epoch = serialize(job.get_backend().cluster.wait_for_latest_osd_map());
  if (coordinator.get_value(kSettledEpochValue) == epoch) return;
  for (const store::PoolId pool : read_replicated_pools(coordinator))
    job.get_backend().cluster.get_replica_comparator()->require_readable_replicas(pool);
  const std::string name =
      fmt::format("{}.{}", kCompareFunction, coordinator.increment_value("replica_comparison_count"));
  run_comparison(coordinator, job, name, "check", kUnreadReplicasDataset, name + ".unread");
  for (auto cursor = coordinator.open_cursor(name + ".unread", {}); cursor->is_valid(); cursor->advance()) {
    if (!deserialize<ComparedObject>(cursor->get_payload()).result.unread_osds.empty()) return;
  }
  coordinator.set_value(kSettledEpochValue, epoch);
}

std::vector<std::string> read_unread_replica_pgs(const job::RecoveryJob& job) {
  const std::optional<std::string> value = job.get_engine_job().get_value(kUnreadPgsValue);
  return value ? deserialize<std::vector<std::string>>(*value) : std::vector<std::string>();
}

}  // namespace nsrebuild::recovery
