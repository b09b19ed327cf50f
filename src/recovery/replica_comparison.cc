#include "recovery/replica_comparison.h"

#include <fmt/format.h>

#include "admin/pool_conditions.h"
#include "engine/groups.h"
#include "recovery/replica_counts.h"
#include "recovery/replica_selection.h"
#include "scan/manifest.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kCompareFunction[] = "compare_replicas";
constexpr char kReportFunction[] = "report_replicas";
constexpr char kComparedObjectsCounter[] = "compared_objects";
constexpr char kComparedDigestedCounter[] = "compared_digested_objects";
constexpr char kCopyReadsCounter[] = "copy_reads";
// Descriptions of the digests that differ where a copy is now unavailable. A successor may scan another copy.
constexpr Dataset<std::string> kUnconfirmedDifferencesDataset{"unconfirmed_differences"};
constexpr char kUnreadPgsValue[] = "unread_replica_pgs";
constexpr char kReplicatedPoolsValue[] = "replicated_pools";
// An OSD map epoch in which every OSD that is up has returned its copies.
constexpr char kSettledEpochValue[] = "compared_replicas_epoch";
constexpr char kUndersizedStartValue[] = "had_undersized_pg";
constexpr size_t kMaxUnreadPgCount = 10'000;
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
  uint32_t digested_pool_size = 0;  // 0 if the stage does not read kObjectDigestsDataset.
  std::vector<DamagedCopy> damaged_copies;
  NSREBUILD_FIELDS(input_dataset, unread_dataset, difference_dataset, digested_pool_size, damaged_copies)
};

store::PoolId get_key_pool(uint64_t key) { return static_cast<store::PoolId>(key >> 32); }

// An object of a comparison's input, or one with digests, or both.
struct Candidate {
  bool is_requested = false;
  bool has_unread_copy = false;
  uint32_t acting_count = 0;
  std::map<int32_t, uint64_t> digests;  // By OSD.

  void add_digest(const NamedDigest& digest) {
    acting_count = digest.copy_count;
    has_unread_copy |= digest.copy.osd < 0;
    if (digest.copy.osd >= 0) digests[digest.copy.osd] = digest.copy.digest;
  }

  // Returns the empty string if the digests are equal.
  std::string describe_difference() const {
    const auto is_equal = [&](const auto& entry) { return entry.second == digests.begin()->second; };
    if (std::ranges::all_of(digests, is_equal)) return "";
    std::vector<std::string> copies;
    copies.reserve(digests.size());
    for (const auto& [osd, digest] : digests)
      copies.push_back(fmt::format("osd.{} has digest {:08x}", osd, digest >> 32));
    return fmt::to_string(fmt::join(copies, ", "));
  }

  // The missing copies of a requested object are recorded, so that they are compared before it is written.
  bool is_proven_equal(uint32_t pool_size) const {
    return !digests.empty() && !has_unread_copy &&
           digests.size() >= (is_requested ? pool_size : acting_count) && describe_difference().empty();
  }
};

class ComparisonTask {
 public:
  ComparisonTask(engine::TaskContext& context, store::ReplicaComparator& comparator)
      : context_(context),
        comparator_(comparator),
        parameters_(deserialize<ComparisonParameters>(context.get_stage_parameters())),
        requests_(context.open_cursor(parameters_.input_dataset, context.get_range())) {
    if (parameters_.digested_pool_size > 0) digests_.emplace(context, kObjectDigestsDataset);
  }

  void compare_objects() {
    const auto compare_keys = [&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) add_candidates(key);
      compare_pending_objects();
    };
    if (!digests_) return engine::for_each_key_batch(context_, {parameters_.input_dataset}, compare_keys);
    engine::for_each_key_batch(context_, {parameters_.input_dataset, kObjectDigestsDataset}, compare_keys);
  }

 private:
  void add_candidates(uint64_t key) {
    if (!pending_keys_.empty() && get_key_pool(key) != get_key_pool(pending_keys_.back().first))
      compare_pending_objects();
    std::map<std::string, Candidate> candidates;
    for (; requests_->is_valid() && requests_->get_key() == key; requests_->advance()) {
      std::string_view payload = requests_->get_payload();
      store::ReplicaRequest request;
      consume_serialized(payload, request);
      candidates[request.name].is_requested = true;
    }
    if (digests_)
      digests_->read_group(key, [&](NamedDigest&& digest) { candidates[digest.name].add_digest(digest); });
    const auto damaged_copy = std::ranges::find_if(parameters_.damaged_copies, [&](const DamagedCopy& copy) {
      return engine::do_ranges_overlap(copy.keys, {key, key});
    });
    for (auto& [name, candidate] : candidates) {
      if (damaged_copy != parameters_.damaged_copies.end()) {
        write_unconfirmed_difference(key, name, damaged_copy->pg_id, candidate);
      } else if (!candidate.is_proven_equal(parameters_.digested_pool_size)) {
        pending_requests_.push_back({name});
        pending_keys_.emplace_back(key, std::move(candidate));
      }
    }
  }

  // It confirms a difference of digests, which a write between them also causes.
  void compare_pending_objects() {
    if (pending_requests_.empty()) return;
    const std::vector<store::ReplicaResult> results = comparator_.compare_copies(
        get_key_pool(pending_keys_.front().first), pending_requests_, waits_for_recovery_);
    // The engine does not see the operations of the comparator's client.
    context_.add_counter(kComparedObjectsCounter, results.size());
    for (size_t index = 0; index < results.size(); ++index) {
      const store::ReplicaResult& result = results[index];
      const auto& [key, candidate] = pending_keys_[index];
      context_.add_counter(kCopyReadsCounter, result.read_count);
      if (candidate.acting_count > 0) context_.add_counter(kComparedDigestedCounter, 1);
      waits_for_recovery_ &= result.unread_osds.empty();
      const ComparedObject object{pending_requests_[index], result};
      if (!result.difference.empty()) {
        context_.get_output(parameters_.difference_dataset).append_record(key, object);
      } else if (result.is_undersized || !result.unread_osds.empty()) {
        write_unconfirmed_difference(key, object.request.name, result.pg_id, candidate);
        if (candidate.is_requested)
          context_.get_output(parameters_.unread_dataset).append_record(key, object);
      }
    }
    pending_requests_.clear();
    pending_keys_.clear();
  }

  void write_unconfirmed_difference(uint64_t key, std::string_view name, std::string_view pg_id,
                                    const Candidate& candidate) {
    if (const std::string difference = candidate.describe_difference(); !difference.empty()) {
      context_.get_output(kUnconfirmedDifferencesDataset)
          .append_record(key, fmt::format("of {} in PG {}, {}", name, pg_id, difference));
    }
  }

  engine::TaskContext& context_;
  store::ReplicaComparator& comparator_;
  const ComparisonParameters parameters_;
  const std::unique_ptr<engine::Cursor> requests_;
  std::optional<engine::GroupReader<NamedDigest>> digests_;
  bool waits_for_recovery_ = true;
  std::vector<store::ReplicaRequest> pending_requests_;       // Of one pool.
  std::vector<std::pair<uint64_t, Candidate>> pending_keys_;  // By index of pending_requests_.
};

struct ReportParameters {
  bool has_earlier_failure = false;
  bool had_undersized_pg = false;
  std::vector<DamagedCopy> damaged_copies;
  NSREBUILD_FIELDS(has_earlier_failure, had_undersized_pg, damaged_copies)
};

// Writes one finding for each PG. An OSD that has failed during the job leaves none, because the audit log
// must not depend on faults; read_unread_replica_pgs names its PGs.
void report_unread_copies(engine::TaskContext& context) {
  const auto [has_earlier_failure, had_undersized_pg, damaged_copies] =
      deserialize<ReportParameters>(context.get_stage_parameters());
  const auto write_finding = [&](std::string detail) {
    context.get_output(rules::kAuditDataset)
        .append_record(0, rules::AuditRecord{.finding = audit::Finding::kReplicaUnreadable,
                                             .detail = std::move(detail)});
  };
  for (const DamagedCopy& copy : damaged_copies)
    write_finding(
        fmt::format("PG {}: the database of osd.{} is damaged; stop that OSD", copy.pg_id, copy.osd));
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
    write_finding(fmt::format("PG {}: {}; {} objects, such as {}", first.result.pg_id, cause, object_count,
                              first.request.name));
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

bool has_keys_of_pool(const engine::RangeSet& keys, store::PoolId pool) {
  return std::ranges::any_of(keys.get_ranges(),
                             std::bind_front(engine::do_ranges_overlap, scan::get_manifest_keys(pool)));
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
                    uint32_t digested_pool_size = 0, const std::vector<DamagedCopy>& damaged_copies = {}) {
  const ComparisonParameters parameters{input_dataset, unread_dataset, stage_name + ".differences",
                                        digested_pool_size, damaged_copies};
  engine::StageSpec stage{.name = stage_name,
                          .function = kCompareFunction,
                          .progress_label = progress_label,
                          .parameters = serialize(parameters),
                          .inputs = {input_dataset},
                          .record_cost_us = 300};
  if (digested_pool_size > 0) stage.inputs.emplace_back(kObjectDigestsDataset);
  coordinator.run_stage(std::move(stage));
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
  register_replica_digest_tasks(registry, job.get_backend().cluster, job.get_backend().devices);
  registry[kCompareFunction] = [&cluster = job.get_backend().cluster](engine::TaskContext& context) {
    ComparisonTask(context, *cluster.get_replica_comparator()).compare_objects();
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

// A data pool has many more PGs, and the log of one rarely has an object that is absent. With device access,
// only the PGs of a failed agent need it, and the comparison enables those.
void ReplicaComparison::enable_replica_reads() const {
  const store::PoolId pool = job_.get_parameters().settings.metadata_pool;
  if (!pools_.contains(pool)) return;
  coordinator_.memoize_value("replica_reads_enabled", [&] {
    if (!scan::uses_devices(job_.get_parameters().scan_options.path) || !coordinator_.has_device_worker())
      comparator_->enable_replica_reads(pool);
    return std::string();
  });
}

void ReplicaComparison::start_digests() {
  const job::JobParameters& parameters = job_.get_parameters();
  if (!pools_.contains(parameters.settings.metadata_pool)) return;
  digest_branch_ = coordinator_.start_branch([this, &parameters](engine::Coordinator& branch) {
    branch.wait_for_stage_start(scan::kScanStageName);
    digests_ = digest_replicas(branch, *comparator_,
                               job_.get_backend().cluster.get_pool(parameters.settings.metadata_pool),
                               scan::make_path_parameters(parameters.settings, parameters.scan_options));
  });
}

engine::RangeSet ReplicaComparison::wait_for_unproven_keys() {
  if (digest_branch_) digest_branch_->join();
  engine::RangeSet keys;
  for (const store::PoolId pool : pools_) keys.add_range(scan::get_manifest_keys(pool));
  for (const engine::KeyRange range : digests_.equal_keys.get_ranges()) keys.remove_range(range);
  for (const DamagedCopy& copy : digests_.damaged_copies) keys.remove_range(copy.keys);
  return keys;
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

void ReplicaComparison::compare_planned_objects(plan::PlanSummary& summary) {
  if (pools_.empty()) return;
  const evidence::Settings& settings = job_.get_parameters().settings;
  const engine::RangeSet unproven_keys = wait_for_unproven_keys();
  select_replica_requests(coordinator_, settings, unproven_keys);
  const auto has_earlier_failure = deserialize<bool>(
      coordinator_.memoize_value("has_earlier_osd_failure", [&] { return serialize(wait_for_down_osds()); }));
  // The probes of the comparison count as writes. Its refusal comes first, because it names the objects.
  find_omitted_objects();
  for (const store::PoolId pool : pools_) {
    if (has_keys_of_pool(unproven_keys, pool)) comparator_->require_readable_replicas(pool);
  }
  const bool has_unread_copy =
      run_comparison(coordinator_, job_, kCompareFunction, "plan", std::string(kReplicaRequestsDataset),
                     kUnreadReplicasDataset, job_.get_backend().cluster.get_pool(settings.metadata_pool).size,
                     digests_.damaged_copies);
  if (!has_unread_copy && digests_.damaged_copies.empty()) return;
  const auto had_undersized_pg =
      deserialize<bool>(coordinator_.get_value(kUndersizedStartValue).value_or(serialize(true)));
  engine::StageResult result = coordinator_.run_stage(
      {.name = kReportFunction,
       .function = kReportFunction,
       .progress_label = "plan",
       .parameters =
           serialize(ReportParameters{has_earlier_failure, had_undersized_pg, digests_.damaged_copies}),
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

void ReplicaComparison::require_complete_scan() {
  if (pools_.empty() || !coordinator_.get_value(job::kScanTotalsValue)) return;
  admin::require_no_stored_refusal(job_);
  require_no_omission(job_, find_omitted_objects());
  const engine::RangeSet unproven_keys = wait_for_unproven_keys();
  if (has_keys_of_pool(unproven_keys, job_.get_parameters().settings.metadata_pool))
    require_complete_dirfrags(coordinator_, job_, unproven_keys);
  std::vector<std::string> differences;
  for (auto cursor = coordinator_.open_cursor(kUnconfirmedDifferencesDataset, {});
       cursor->is_valid() && differences.size() <= kMaxDescribedPgCount; cursor->advance()) {
    differences.push_back(cursor->get_record());
  }
  require_no_omission(job_, std::move(differences));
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
