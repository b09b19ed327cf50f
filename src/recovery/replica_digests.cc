#include "recovery/replica_digests.h"

#include <fmt/format.h>

#include "base/shortcuts.h"
#include "scan/device_client.h"
#include "scan/manifest.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kPgFunction[] = "digest_replica_pgs";
constexpr char kFallbackFunction[] = "digest_replica_pgs_or_primaries";
constexpr char kObjectFunction[] = "digest_replica_objects";
constexpr char kDeviceObjectsCounter[] = "device_digested_objects";
constexpr char kLibradosObjectsCounter[] = "librados_digested_objects";
constexpr size_t kLibradosBatchSize = 512;

// Its keys are the positions of the PG.
struct CopyTask {
  scan::PoolTask pg;
  int32_t osd = -1;
  uint32_t copy_index = 0;
  uint32_t copy_count = 0;
  NSREBUILD_FIELDS(pg, osd, copy_index, copy_count)
};

// The digests of adjacent ranges add up, so a task may be split anywhere.
struct RangeDigest {
  uint32_t pg_count = 0;
  int32_t osd = -1;
  uint64_t position_count = 0;
  uint64_t sum = 0;
  uint64_t dirfrag_checksum = 0;
  uint64_t summed_count = 0;
  uint64_t listed_count = 0;  // Only from a device.
  NSREBUILD_FIELDS(pg_count, osd, position_count, sum, dirfrag_checksum, summed_count, listed_count)
};

constexpr Dataset<PgCopy> kDamagedCopiesDataset{"damaged_copies"};

struct DigestParameters {
  scan::PathParameters paths;
  std::string range_dataset;  // Of RangeDigest, each under the first position of its range.
  NSREBUILD_FIELDS(paths, range_dataset)
};

template <class Consumer>
void for_each_digest(const scan::Batch& batch, Consumer consume) {
  scan::DigestRecord record;
  for (std::string_view records = batch.records; !records.empty();) {
    consume_serialized(records, record);
    consume(record);
  }
}

class CopyReader {
 public:
  CopyReader(engine::TaskContext& context, scan::DeviceClient* devices)
      : context_(context),
        devices_(devices),
        parameters_(deserialize<DigestParameters>(context.get_stage_parameters())),
        task_(deserialize<CopyTask>(context.get_task_parameters())),
        range_{static_cast<uint32_t>(context.get_range().first),
               static_cast<uint32_t>(context.get_range().last)} {}

  void write_range_digests() {
    read_device([](const scan::Batch&) {});
  }

  void write_range_digests(store::ReplicaComparator& comparator) {
    if (read_device([](const scan::Batch&) {}) && task_.copy_index == 0)
      read_through_librados(comparator, /*writes_objects=*/false);
  }

  void write_object_digests(store::ReplicaComparator& comparator) {
    const std::optional<scan::DeviceFailure> failure = read_device([&](const scan::Batch& batch) {
      for_each_digest(batch, [&](const scan::DigestRecord& record) {
        // A comparison cannot name an object of another RADOS namespace.
        if (record.position == store::compute_position("", record.name))
          write_digest(record.name, {task_.osd, record.digest});
      });
      for (const store::ObjectId& object : batch.deferred_objects) write_digest(object.name, {});
    });
    if (failure == scan::DeviceFailure::kDamagedTable) {
      const uint32_t pg_index = store::compute_pg_index(range_.first, task_.pg.pg_count);
      const engine::KeyRange keys =
          scan::get_manifest_keys(task_.pg.pool, store::compute_pg_range(pg_index, task_.pg.pg_count));
      context_.get_output(kDamagedCopiesDataset)
          .append_record(keys.first, PgCopy{store::format_pg_id(task_.pg.pool, pg_index), task_.osd, keys});
    } else if (failure && (task_.pg.is_metadata_pool || task_.copy_index == 0)) {
      read_through_librados(comparator, /*writes_objects=*/true);
    }
  }

 private:
  // Returns false if the task has no further position.
  bool advance_range(uint64_t next_position) {
    if (next_position > range_.last) return false;
    range_.first = next_position;
    return context_.checkpoint(next_position);
  }

  std::optional<scan::DeviceFailure> read_device(const std::function<void(const scan::Batch&)>& consume) {
    const scan::ScanPath path = parameters_.paths.path;
    if (devices_ == nullptr || !scan::uses_devices(path) || !devices_->has_access(task_.osd) ||
        (path == scan::ScanPath::kAuto && !devices_->has_efficient_readers()))
      return scan::DeviceFailure::kNoAccess;
    const scan::BatchRequest request{.pool = task_.pg.pool,
                                     .is_metadata_pool = task_.pg.is_metadata_pool,
                                     .format = scan::BatchFormat::kDigests,
                                     .range = range_,
                                     .replaces_primary = task_.copy_index > 0};
    return devices_->read_batches(context_, task_.pg, task_.osd, parameters_.paths.pools, request,
                                  [&](const scan::Batch& batch) {
                                    context_.add_counter(kDeviceObjectsCounter, batch.listed_count);
                                    write_batch_digests(batch);
                                    consume(batch);
                                    return advance_range(batch.next_position);
                                  });
  }

  void write_batch_digests(const scan::Batch& batch) {
    RangeDigest total{.dirfrag_checksum = batch.counts.checksum, .listed_count = batch.listed_count};
    for_each_digest(batch, [&](const scan::DigestRecord& record) {
      total.sum += record.digest;
      ++total.summed_count;
      if (!record.data_crc) return;
      context_.get_output(kDataCrcsDataset)
          .append_record(scan::get_manifest_key(task_.pg.pool, record.position),
                         DataCrc{std::string(record.name), record.digest, task_.osd, *record.data_crc,
                                 record.version, task_.copy_index == 0});
    });
    if (batch.deferred_objects.empty()) write_range_digest(batch.next_position, total);
  }

  void write_range_digest(uint64_t next_position, RangeDigest digest) {
    digest.pg_count = task_.pg.pg_count;
    digest.osd = task_.osd;
    digest.position_count = next_position - range_.first;
    context_.get_output(parameters_.range_dataset).append_record(range_.first, digest);
  }

  // Only the primary lists objects.
  void read_through_librados(store::ReplicaComparator& comparator, bool writes_objects) {
    store::OmapPageSizer page_sizer;
    const auto digest_objects = [&](std::span<store::ObjectId> objects, uint64_t next_position) {
      std::vector<store::ReplicaRequest> requests;
      bool is_complete = true;
      for (store::ObjectId& object : objects) {
        if (classify_object(object.name, object.rados_namespace) == scan::ObjectKind::kUnrecognized) continue;
        is_complete &= object.rados_namespace.empty();
        if (object.rados_namespace.empty()) requests.push_back({std::move(object.name)});
      }
      context_.add_counter(kLibradosObjectsCounter, requests.size());
      RangeDigest total;
      for (auto request = requests.begin();
           const auto& digest : comparator.digest_copies(task_.pg.pool, requests, task_.copy_index,
                                                         context_.get_memory_budget() / 2, page_sizer)) {
        const std::string& name = request++->name;
        const store::CopyDigest copy = digest.value_or(store::CopyDigest{});
        if (writes_objects) write_digest(name, copy);
        total.sum += copy.digest;
        total.summed_count += copy.digest != 0 ? 1 : 0;
        is_complete &= copy.checksum.has_value();
        if (classify_object(name) == scan::ObjectKind::kDirfrag)
          total.dirfrag_checksum += copy.checksum.value_or(0);
      }
      if (is_complete) write_range_digest(next_position, total);
      return advance_range(next_position);
    };
    context_.get_store().list_objects(task_.pg.pool, store::HashRange(range_), [&](store::ListPage& page) {
      return scan::for_each_page_part(page, range_.first, kLibradosBatchSize, digest_objects);
    });
  }

  scan::ObjectKind classify_object(std::string_view name, std::string_view rados_namespace = "") const {
    return scan::classify_object(task_.pg.is_metadata_pool, rados_namespace, name).kind;
  }

  void write_digest(std::string_view name, store::CopyDigest copy) {
    context_.get_output(kObjectDigestsDataset)
        .append_record(scan::get_manifest_key(task_.pg.pool, store::compute_position("", name)),
                       NamedDigest{std::string(name), copy, task_.copy_count});
  }

  engine::TaskContext& context_;
  scan::DeviceClient* devices_;
  const DigestParameters parameters_;
  const CopyTask task_;
  store::HashRange range_;  // The remaining positions.
};

bool are_sums_equal(const std::map<int32_t, uint64_t>& sums) {
  return std::ranges::all_of(sums, [&](const auto& entry) { return entry.second == sums.begin()->second; });
}

class DigestStages {
 public:
  DigestStages(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
               const store::PoolInfo& pool, const scan::PathParameters& paths)
      : coordinator_(coordinator), comparator_(comparator), pool_(pool), paths_(paths) {}

  DigestResult digest_replicas() {
    // The second round has the copies whose probe has timed out, or whose agent was late.
    if (are_shortcuts_enabled() && scan::uses_devices(paths_.path) && digest_pgs(kPgFunction) &&
        !is_pool_equal())
      digest_pgs(fmt::format("{}.retry", kPgFunction));
    if (!is_pool_equal()) digest_objects();
    sum_checksums();
    return std::move(result_);
  }

  void digest_data_objects(const std::set<std::string>& pg_ids) {
    is_metadata_pool_ = false;
    run_stage(fmt::format("{}.pool{}", kObjectFunction, pool_.id), kObjectFunction,
              [&](const store::PgCopies& pg, int32_t) { return pg_ids.contains(pg.pg_id); });
  }

  std::map<std::string, PgCounts> count_data_copies(const std::set<std::string>& pg_ids) {
    if (!pool_.erasure_coded) comparator_.require_readable_replicas(pool_.id);
    is_metadata_pool_ = false;
    const std::string name = fmt::format("{}.pool{}", kPgFunction, pool_.id);
    run_stage(name, pool_.erasure_coded ? kPgFunction : kFallbackFunction,
              [&](const store::PgCopies& pg, int32_t) { return pg_ids.contains(pg.pg_id); });
    read_totals(name);
    std::map<std::string, PgCounts> results;
    for (const store::PgCopies& pg : comparator_.list_pg_copies(pool_.id)) {
      const PgRange range{pg.range.first, pg.range.last};
      if (!sums_.contains(range) || pg.osds.empty()) continue;
      const std::map<int32_t, uint64_t>& counts = summed_counts_[range];
      results[pg.pg_id] = {
          has_sum(pg, pg.osds.front()) &&
              std::ranges::any_of(
                  counts, [&](const auto& entry) { return entry.second > counts.at(pg.osds.front()); }),
          listed_counts_[range]};
    }
    return results;
  }

 private:
  using PgRange = std::pair<uint32_t, uint32_t>;
  using CopyTotals = std::map<std::pair<PgRange, int32_t>, RangeDigest>;  // By PG and OSD.
  using CopyFilter = std::function<bool(const store::PgCopies&, int32_t osd)>;

  bool is_pool_equal() const { return result_.equal_keys.contains_range(scan::get_manifest_keys(pool_.id)); }

  bool has_sum(const store::PgCopies& pg, int32_t osd) const {
    const auto sums = sums_.find({pg.range.first, pg.range.last});
    return sums != sums_.end() && sums->second.contains(osd);
  }

  // Returns whether any device was read.
  bool digest_pgs(const std::string& name) {
    run_stage(name, kPgFunction, [&](const store::PgCopies& pg, int32_t osd) { return !has_sum(pg, osd); });
    const bool has_read_device = read_totals(name);
    for (const auto& [range, sums] : sums_) {
      if (std::cmp_greater_equal(sums.size(), pool_.size) && are_sums_equal(sums))
        result_.equal_keys.add_range(scan::get_manifest_keys(pool_.id, {range.first, range.second}));
    }
    return has_read_device;
  }

  void digest_objects() {
    comparator_.require_readable_replicas(pool_.id);
    run_stage(kObjectFunction, kObjectFunction, [](const store::PgCopies&, int32_t) { return true; });
    read_totals(kObjectFunction);
    std::set<std::pair<std::string, int32_t>> copies;  // Each part of a split task may report its copy.
    for (auto cursor = coordinator_.open_cursor(kDamagedCopiesDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const PgCopy copy = cursor->get_record();
      if (copies.emplace(copy.pg_id, copy.osd).second) result_.damaged_copies.push_back(copy);
    }
  }

  // The ranges overlap if PGs have split or merged between the stages.
  void sum_checksums() {
    result_.unchecksummed_keys.add_range(scan::get_manifest_keys(pool_.id));
    uint64_t sum = 0;
    for (const auto& [range, checksums] : checksums_) {
      if (checksums.size() > 1) return;
      const engine::KeyRange keys = scan::get_manifest_keys(pool_.id, {range.first, range.second});
      if (!result_.unchecksummed_keys.contains_range(keys)) continue;
      result_.unchecksummed_keys.remove_range(keys);
      sum += *checksums.begin();
    }
    result_.dirfrag_checksum = sum;
  }

  // Adds the complete copies of `dataset` to sums_ and checksums_. Returns whether it has any record.
  bool read_totals(const std::string& dataset) {
    CopyTotals totals;
    for (auto cursor = coordinator_.open_cursor(dataset, {}); cursor->is_valid(); cursor->advance()) {
      const auto digest = deserialize<RangeDigest>(cursor->get_payload());
      const store::HashRange range = store::compute_pg_range(
          store::compute_pg_index(static_cast<uint32_t>(cursor->get_key()), digest.pg_count),
          digest.pg_count);
      RangeDigest& total = totals[{{range.first, range.last}, digest.osd}];
      total.position_count += digest.position_count;
      total.sum += digest.sum;
      total.dirfrag_checksum += digest.dirfrag_checksum;
      total.summed_count += digest.summed_count;
      total.listed_count += digest.listed_count;
    }
    for (const auto& [copy, total] : totals) {
      const auto& [range, osd] = copy;
      if (total.position_count != uint64_t{range.second} - range.first + 1) continue;
      sums_[range][osd] = total.sum;
      summed_counts_[range][osd] = total.summed_count;
      listed_counts_[range] = std::max(listed_counts_[range], total.listed_count);
      checksums_[range].insert(total.dirfrag_checksum);
    }
    return !totals.empty();
  }

  // Has a task for each selected copy of each PG that is not known to be equal.
  void run_stage(const std::string& name, std::string function, const CopyFilter& is_selected) {
    engine::StageSpec stage{.name = name,
                            .function = std::move(function),
                            .parameters = serialize(DigestParameters{paths_, name})};
    const std::vector<store::PgCopies> pgs = comparator_.list_pg_copies(pool_.id);
    std::set<std::string_view> hosts;
    for (const store::PgCopies& pg : pgs) {
      hosts.insert(pg.hosts.begin(), pg.hosts.end());
      if (pg.osds.size() < 2 ||
          result_.equal_keys.contains_range(scan::get_manifest_keys(pool_.id, pg.range)))
        continue;
      CopyTask task{.pg = {.pool = pool_.id,
                           .is_metadata_pool = is_metadata_pool_,
                           .pg_count = static_cast<uint32_t>(pgs.size()),
                           .primary_osd = pg.osds.front()},
                    .copy_count = static_cast<uint32_t>(pg.osds.size())};
      for (; task.copy_index < task.copy_count; ++task.copy_index) {
        task.osd = pg.osds[task.copy_index];
        if (!is_selected(pg, task.osd)) continue;
        stage.tasks.push_back({serialize(task),
                               {pg.range.first, pg.range.last},
                               pg.hosts[task.copy_index],
                               fmt::format("PG {} on osd.{}", pg.pg_id, task.osd)});
      }
    }
    // The OSD of a dead agent also serves the planner, so only a host's share of the threads may read from
    // it.
    if (stage.function == kObjectFunction) stage.loaded_host_count = hosts.size();
    if (scan::uses_devices(paths_.path))
      stage.get_task_osd = [](const engine::TaskSpec& task) {
        return deserialize<CopyTask>(task.parameters).osd;
      };
    coordinator_.run_stage(std::move(stage));
  }

  engine::Coordinator& coordinator_;
  store::ReplicaComparator& comparator_;
  const store::PoolInfo& pool_;
  const scan::PathParameters& paths_;
  std::map<PgRange, std::map<int32_t, uint64_t>> sums_;           // Of the complete copies, by OSD.
  std::map<PgRange, std::map<int32_t, uint64_t>> summed_counts_;  // Likewise.
  std::map<PgRange, std::set<uint64_t>> checksums_;               // Likewise, of all stages.
  std::map<PgRange, uint64_t> listed_counts_;                     // Their maximum.
  DigestResult result_;
  bool is_metadata_pool_ = true;
};

}  // namespace

void register_replica_digest_tasks(engine::TaskRegistry& registry, store::Cluster& cluster,
                                   scan::DeviceClient* devices) {
  registry[kPgFunction] = [devices](engine::TaskContext& context) {
    CopyReader(context, devices).write_range_digests();
  };
  registry[kFallbackFunction] = [&cluster, devices](engine::TaskContext& context) {
    CopyReader(context, devices).write_range_digests(*cluster.get_replica_comparator());
  };
  registry[kObjectFunction] = [&cluster, devices](engine::TaskContext& context) {
    CopyReader(context, devices).write_object_digests(*cluster.get_replica_comparator());
  };
}

DigestResult digest_replicas(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                             const store::PoolInfo& pool, const scan::PathParameters& paths) {
  return DigestStages(coordinator, comparator, pool, paths).digest_replicas();
}

std::map<std::string, PgCounts> count_data_copies(engine::Coordinator& coordinator,
                                                  store::ReplicaComparator& comparator,
                                                  const store::PoolInfo& pool,
                                                  const scan::PathParameters& paths,
                                                  const std::set<std::string>& pg_ids) {
  return DigestStages(coordinator, comparator, pool, paths).count_data_copies(pg_ids);
}

void digest_data_objects(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                         const store::PoolInfo& pool, const scan::PathParameters& paths,
                         const std::set<std::string>& pg_ids) {
  comparator.require_readable_replicas(pool.id);
  DigestStages(coordinator, comparator, pool, paths).digest_data_objects(pg_ids);
}

}  // namespace nsrebuild::recovery
