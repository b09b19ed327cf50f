#include "recovery/replica_comparison.h"

#include <fmt/format.h>

#include "admin/pool_conditions.h"
#include "base/shortcuts.h"
#include "bluestore/checksum.h"
#include "recovery/replica_comparison_task.h"
#include "recovery/replica_selection.h"
#include "scan/manifest.h"
#include "scan/primary_checksums.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kCompareFunction[] = "compare_replicas";
constexpr char kReportFunction[] = "report_replicas";
constexpr char kChecksumStageName[] = "checksum_metadata_primaries";
constexpr char kUnreadPgsValue[] = "unread_replica_pgs";
constexpr char kReplicatedPoolsValue[] = "replicated_pools";
constexpr char kRepetitionValue[] = "replica_comparison_state";
constexpr char kUndersizedStartValue[] = "had_undersized_pg";
constexpr size_t kMaxUnreadPgCount = 10'000;
constexpr size_t kMaxDescribedPgCount = 10;
// A refusal stores this many objects. The PG of a further one needs a deep scrub.
constexpr size_t kMaxStoredObjectCount = 1024;
// Counted from the job's start, so it delays only a small filesystem.
constexpr std::chrono::seconds kOsdRestartTimeout{30};
constexpr std::chrono::milliseconds kOsdPollInterval{500};

struct ReportParameters {
  bool has_earlier_failure = false;
  bool had_undersized_pg = false;
  std::vector<PgCopy> damaged_copies;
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
  for (const PgCopy& copy : damaged_copies)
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

// The objects whose copies differ, in bounded memory.
class Differences {
 public:
  void add_object(uint64_t key, const ComparedObject& object) {
    const auto& [request, result] = object;
    ++object_count_;
    if (stored_objects_.size() < kMaxStoredObjectCount) {
      stored_objects_.push_back({get_key_pool(key), result.pg_id, request});
    } else {
      further_pg_ids_.insert(result.pg_id);
    }
    if (pg_ids_.insert(result.pg_id).second && examples_.size() < kMaxDescribedPgCount)
      examples_.push_back(fmt::format("of {} in PG {}, {}", request.name, result.pg_id, result.difference));
  }

  void require_none(const job::RecoveryJob& job) const {
    if (pg_ids_.empty()) return;
    const std::string message =
        fmt::format("the copies of {} objects differ ({}). Repair the PGs {}; {}", object_count_,
                    fmt::join(examples_, "; "), fmt::join(pg_ids_, " "), admin::kPgRepairAdvice);
    admin::InconsistentPgsError(message, further_pg_ids_, stored_objects_).store_refusal(job);
    admin::require_no_stored_refusal(job);
  }

 private:
  uint64_t object_count_ = 0;
  std::set<std::string> pg_ids_;
  std::vector<std::string> examples_;
  std::vector<admin::DifferingObject> stored_objects_;
  std::set<std::string> further_pg_ids_;
};

// Like DataCrc::crc, through librados. Returns nothing if the object has another version than `copy`.
std::optional<uint32_t> read_primary_crc(store::ObjectReader& reader, store::PoolId pool,
                                         const DataCrc& copy) {
  constexpr uint64_t kChunkBytes = 4 << 20;
  uint32_t crc = UINT32_MAX;
  for (uint64_t offset = 0;; offset += kChunkBytes) {
    const store::ReadResult result =
        reader.read_object({{pool, "", copy.name}, store::ByteRange{offset, kChunkBytes}});
    if (!result.exists || result.version != copy.version) return std::nullopt;
    crc = bluestore::compute_crc(result.data, crc);
    if (offset + kChunkBytes >= result.size) return crc;
  }
}

// Copies with one digest have one version, so no write explains a difference of their data.
void require_equal_data(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                        const store::PoolInfo& pool) {
  Differences differences;
  for (auto cursor = coordinator.open_cursor(kDataCrcsDataset, {}); cursor->is_valid();) {
    const uint64_t key = cursor->get_key();
    const DataCrc first = cursor->get_record();
    std::set<std::string> copies;
    bool is_different = false;
    bool has_primary = false;
    for (; cursor->is_valid(); cursor->advance()) {
      const DataCrc copy = cursor->get_record();
      if (copy.name != first.name || copy.digest != first.digest) break;
      copies.insert(fmt::format("osd.{} has data with CRC {:08x}", copy.osd, copy.crc));
      is_different |= copy.crc != first.crc;
      has_primary |= copy.is_primary;
    }
    // The journals are read from the primary, also if its devices cannot be.
    if (const auto crc =
            has_primary ? std::nullopt : read_primary_crc(coordinator.get_store(), pool.id, first)) {
      copies.insert(fmt::format("the primary has data with CRC {:08x}", *crc));
      is_different |= *crc != first.crc;
    }
    if (!is_different) continue;
    const uint32_t pg_index = store::compute_pg_index(static_cast<uint32_t>(key), pool.pg_count);
    differences.add_object(
        key,
        {{first.name}, {store::format_pg_id(pool.id, pg_index), fmt::to_string(fmt::join(copies, ", "))}});
  }
  differences.require_none(job);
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

// The PGs of `pools` that overlap `keys` and lack an OSD.
std::vector<std::pair<PgCopy, size_t>> list_undersized_copies(store::Cluster& cluster,
                                                              const std::set<store::PoolId>& pools,
                                                              const engine::RangeSet& keys) {
  std::vector<std::pair<PgCopy, size_t>> copies;  // The primary's, and the number of acting OSDs.
  for (const store::PoolId pool : pools) {
    if (!has_keys_of_pool(keys, pool)) continue;
    const size_t size = cluster.get_pool(pool).size;
    for (const store::PgCopies& pg : cluster.get_replica_comparator()->list_pg_copies(pool)) {
      if (pg.osds.size() >= size) continue;
      copies.emplace_back(
          PgCopy{pg.pg_id, pg.osds.empty() ? -1 : pg.osds.front(), scan::get_manifest_keys(pool, pg.range)},
          pg.osds.size());
    }
  }
  return copies;
}

std::vector<PgCopy> list_sole_copies(store::Cluster& cluster, const std::set<store::PoolId>& pools,
                                     const engine::RangeSet& keys) {
  std::vector<PgCopy> copies;
  if (!are_shortcuts_enabled()) return copies;
  for (auto& [copy, acting_count] : list_undersized_copies(cluster, pools, keys)) {
    if (acting_count == 1) copies.push_back(std::move(copy));
  }
  return copies;
}

struct UnreadCopies {
  engine::RangeSet keys;         // They include those of all objects with an unread copy.
  bool has_running_osd = false;  // One that is up has not returned its copy.
};

UnreadCopies run_comparison(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                            const std::string& stage_name, const std::string& progress_label,
                            ComparisonParameters parameters) {
  parameters.difference_dataset = stage_name + ".differences";
  engine::StageSpec stage{.name = stage_name,
                          .function = kCompareFunction,
                          .progress_label = progress_label,
                          .parameters = serialize(parameters),
                          .inputs = {parameters.input_dataset},
                          .record_cost_us = 300};
  if (parameters.digested_pool_size > 0) stage.inputs.emplace_back(kObjectDigestsDataset);
  coordinator.run_stage(std::move(stage));
  Differences differences;
  for (auto cursor = coordinator.open_cursor(parameters.difference_dataset, {}); cursor->is_valid();
       cursor->advance())
    differences.add_object(cursor->get_key(), deserialize<ComparedObject>(cursor->get_payload()));
  differences.require_none(job);
  UnreadCopies unread;
  std::vector<std::string> pg_ids;
  std::vector<engine::KeyRange> ranges;  // By index of pg_ids. The last also has all further PGs.
  for (auto cursor = coordinator.open_cursor(parameters.unread_dataset, {}); cursor->is_valid();
       cursor->advance()) {
    store::ReplicaResult result = deserialize<ComparedObject>(cursor->get_payload()).result;
    unread.has_running_osd |= !result.unread_osds.empty();
    if (pg_ids.empty() || (pg_ids.back() != result.pg_id && pg_ids.size() < kMaxUnreadPgCount)) {
      pg_ids.push_back(std::move(result.pg_id));
      ranges.push_back({.first = cursor->get_key()});
    }
    ranges.back().last = cursor->get_key();
  }
  for (const engine::KeyRange range : ranges) unread.keys.add_range(range);
  coordinator.set_value(kUnreadPgsValue, serialize(pg_ids));
  return unread;
}

// Of the comparisons of a sealed plan's unread copies.
struct RepetitionState {
  engine::RangeSet unread_keys;
  uint64_t epoch = 0;         // Of the OSD map, when the latest comparison began.
  std::string running_stage;  // Set until its result is in this record.
  bool is_settled = false;    // Every OSD that was up in `epoch` has returned its copies.
  NSREBUILD_FIELDS(unread_keys, epoch, running_stage, is_settled)
};

engine::RangeSet invert_keys(const engine::RangeSet& keys) {
  engine::RangeSet other_keys;
  other_keys.add_range({});
  for (const engine::KeyRange range : keys.get_ranges()) other_keys.remove_range(range);
  return other_keys;
}

void repeat_comparison(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                       RepetitionState& state) {
  store::Cluster& cluster = job.get_backend().cluster;
  const std::set<store::PoolId> pools = read_replicated_pools(coordinator);
  const std::vector<PgCopy> sole_copies = list_sole_copies(cluster, pools, state.unread_keys);
  if (state.running_stage.empty()) {
    engine::RangeSet readable_keys = state.unread_keys;
    for (const PgCopy& copy : sole_copies) readable_keys.remove_range(copy.keys);
    if (readable_keys.is_empty()) return;
    state.running_stage =
        fmt::format("{}.{}", kCompareFunction, coordinator.increment_value("replica_comparison_count"));
    coordinator.set_value(kRepetitionValue, serialize(state));
  }
  for (const store::PoolId pool : pools) cluster.get_replica_comparator()->require_readable_replicas(pool);
  UnreadCopies unread = run_comparison(coordinator, job, state.running_stage, "check",
                                       {.input_dataset = kUnreadReplicasDataset,
                                        .unread_dataset = state.running_stage + ".unread",
                                        .sole_copies = sole_copies,
                                        .skipped_keys = invert_keys(state.unread_keys)});
  state = {std::move(unread.keys), state.epoch, "", !unread.has_running_osd};
  coordinator.set_value(kRepetitionValue, serialize(state));
}

}  // namespace

void register_replica_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  register_replica_selection_task(registry);
  register_replica_count_task(registry, job.get_backend().cluster);
  register_replica_digest_tasks(registry, job.get_backend().cluster, job.get_backend().devices);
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
    const store::PoolInfo pool = job_.get_backend().cluster.get_pool(parameters.settings.metadata_pool);
    digests_ = digest_replicas(branch, *comparator_, pool,
                               scan::make_path_parameters(parameters.settings, parameters.scan_options));
    require_equal_data(branch, job_, pool);
    if (!digests_.dirfrag_checksum || digests_.unchecksummed_keys.is_empty()) return;
    scan::checksum_primaries(branch, job_.get_backend().cluster, parameters.settings, parameters.scan_options,
                             kChecksumStageName, digests_.unchecksummed_keys);
    for (auto cursor = branch.open_cursor(kChecksumStageName, {}); cursor->is_valid(); cursor->advance())
      *digests_.dirfrag_checksum += deserialize<scan::RangeChecksum>(cursor->get_payload()).checksum;
  });
}

engine::RangeSet ReplicaComparison::wait_for_unproven_keys() {
  if (digest_branch_) digest_branch_->join();
  engine::RangeSet keys;
  for (const store::PoolId pool : pools_) keys.add_range(scan::get_manifest_keys(pool));
  for (const engine::KeyRange range : digests_.equal_keys.get_ranges()) keys.remove_range(range);
  for (const PgCopy& copy : digests_.damaged_copies) keys.remove_range(copy.keys);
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

// A data pool is compared only for an object that the primary lacks, and the PG's statistics would count
// that.
engine::RangeSet ReplicaComparison::choose_compared_keys() {
  engine::RangeSet keys = wait_for_unproven_keys();
  // The probes of the comparison count as writes. Its refusal comes first, because it names the objects.
  const OmittedObjects omitted = find_omitted_objects();
  if (!are_shortcuts_enabled() || !omitted.is_total_equal || !omitted.descriptions.empty()) return keys;
  std::set<store::PoolId> data_pools = pools_;
  data_pools.erase(job_.get_parameters().settings.metadata_pool);
  return deserialize<engine::RangeSet>(coordinator_.memoize_value("compared_replica_keys", [&] {
    const auto copies = list_undersized_copies(job_.get_backend().cluster, data_pools, keys);
    if (copies.size() > kMaxUnreadPgCount) return serialize(keys);
    for (const store::PoolId pool : data_pools) keys.remove_range(scan::get_manifest_keys(pool));
    for (const auto& [copy, acting_count] : copies) keys.add_range(copy.keys);
    return serialize(keys);
  }));
}

void ReplicaComparison::compare_planned_objects(plan::PlanSummary& summary) {
  if (pools_.empty()) return;
  const evidence::Settings& settings = job_.get_parameters().settings;
  store::Cluster& cluster = job_.get_backend().cluster;
  const engine::RangeSet unproven_keys = choose_compared_keys();
  select_replica_requests(coordinator_, settings, unproven_keys);
  const auto has_earlier_failure = deserialize<bool>(
      coordinator_.memoize_value("has_earlier_osd_failure", [&] { return serialize(wait_for_down_osds()); }));
  for (const store::PoolId pool : pools_) {
    if (has_keys_of_pool(unproven_keys, pool)) comparator_->require_readable_replicas(pool);
  }
  const auto had_undersized_pg =
      deserialize<bool>(coordinator_.get_value(kUndersizedStartValue).value_or(serialize(true)));
  // The finding for an earlier failure also names the OSDs that replace it, so those PGs are read.
  const UnreadCopies unread = run_comparison(
      coordinator_, job_, kCompareFunction, "plan",
      {.input_dataset = std::string(kReplicaRequestsDataset),
       .unread_dataset = kUnreadReplicasDataset,
       .digested_pool_size = static_cast<uint32_t>(cluster.get_pool(settings.metadata_pool).size),
       .damaged_copies = digests_.damaged_copies,
       .sole_copies =
           had_undersized_pg ? std::vector<PgCopy>() : list_sole_copies(cluster, pools_, unproven_keys)});
  coordinator_.set_value(kRepetitionValue, serialize(RepetitionState{unread.keys}));
  if (unread.keys.is_empty() && digests_.damaged_copies.empty()) return;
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

OmittedObjects ReplicaComparison::find_omitted_objects() const {
  return deserialize<OmittedObjects>(coordinator_.memoize_value("scan_omissions", [&] {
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
  require_no_omission(job_, find_omitted_objects().descriptions);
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

void ReplicaComparison::require_digested_scan(const scan::ScanTotals& totals) const {
  if (!digest_branch_ || digests_.dirfrag_checksum == totals.dirfrag_checksum) return;
  admin::InconsistentPgsError(
      "the scan and the digests of the copies have read different dirfrags, so a bad copy has since failed, "
      "or "
      "been replaced or repaired. Leave a failed OSD stopped",
      {})
      .store_refusal(job_);
  admin::require_no_stored_refusal(job_);
}

void require_equal_replicas(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (!coordinator.open_cursor(kUnreadReplicasDataset, {})->is_valid()) return;
  admin::require_no_stored_refusal(job);
  const std::optional<std::string> value = coordinator.get_value(kRepetitionValue);
  RepetitionState state = value ? deserialize<RepetitionState>(*value) : RepetitionState{invert_keys({})};
  const uint64_t epoch = job.get_backend().cluster.wait_for_latest_osd_map();
  // An interrupted comparison is finished first, so that a takeover loses none of its work.
  if (!state.running_stage.empty()) repeat_comparison(coordinator, job, state);
  if (state.is_settled && state.epoch == epoch) return;
  state.epoch = epoch;
  state.is_settled = false;
  repeat_comparison(coordinator, job, state);
}

std::vector<std::string> read_unread_replica_pgs(const job::RecoveryJob& job) {
  const std::optional<std::string> value = job.get_engine_job().get_value(kUnreadPgsValue);
  return value ? deserialize<std::vector<std::string>>(*value) : std::vector<std::string>();
}

}  // namespace nsrebuild::recovery
