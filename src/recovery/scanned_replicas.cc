#include "recovery/scanned_replicas.h"

#include <fmt/format.h>

#include "recovery/outside_writes.h"
#include "recovery/replica_digests.h"
#include "scan/manifest.h"
#include "scan/primary_checksums.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kChecksumStageName[] = "checksum_data_primaries";
constexpr size_t kMaxStoredObjectCount = 1024;

engine::KeyRange get_checksum_keys(uint64_t last_key, const scan::RangeChecksum& record) {
  return {(last_key >> 32 << 32) | record.first_position, last_key};
}

// Both datasets tile the same keys, so their sums are compared wherever both have the end of a record.
engine::RangeSet find_differing_keys(engine::DatasetReader& datasets, bool compares_counts) {
  engine::RangeSet keys;
  auto replicas = datasets.open_cursor(scan::kReplicaReadsDataset, {});
  auto primaries = datasets.open_cursor(Dataset<scan::RangeChecksum>{kChecksumStageName}, {});
  while (replicas->is_valid()) {
    engine::KeyRange range = get_checksum_keys(replicas->get_key(), replicas->get_record());
    scan::RangeChecksum difference;
    for (std::optional<uint64_t> primary_key; replicas->is_valid() && primary_key != range.last;
         replicas->advance()) {
      range.last = replicas->get_key();
      difference.checksum += replicas->get_record().checksum;
      difference.object_count += replicas->get_record().object_count;
      for (; primaries->is_valid() && primaries->get_key() <= range.last; primaries->advance()) {
        primary_key = primaries->get_key();
        difference.checksum -= primaries->get_record().checksum;
        difference.object_count -= primaries->get_record().object_count;
      }
    }
    if (difference.checksum != 0 || (compares_counts && difference.object_count != 0)) keys.add_range(range);
  }
  return keys;
}

// A later job compares these objects again, because the PG's last deep scrub may precede the damage. Returns
// whether it has found any.
bool append_differing_objects(engine::DatasetReader& datasets, store::PoolId pool, const store::PgCopies& pg,
                              std::vector<admin::DifferingObject>& objects) {
  const engine::KeyRange keys = scan::get_manifest_keys(pool, pg.range);
  std::set<int32_t> osds;
  for (auto cursor = datasets.open_cursor(kObjectDigestsDataset, keys); cursor->is_valid(); cursor->advance())
    osds.insert(cursor->get_record().copy.osd);
  osds.erase(-1);
  const size_t earlier_count = objects.size();
  for (auto cursor = datasets.open_cursor(kObjectDigestsDataset, keys);
       cursor->is_valid() && objects.size() < kMaxStoredObjectCount;) {
    const uint64_t key = cursor->get_key();
    std::map<std::string, std::multiset<uint64_t>> digests_by_name;
    for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
      const NamedDigest digest = cursor->get_record();
      digests_by_name[digest.name].insert(digest.copy.digest);
    }
    for (const auto& [name, digests] : digests_by_name) {
      if (digests.size() < osds.size() || *digests.begin() != *digests.rbegin())
        objects.push_back({pool, pg.pg_id, {name}});
    }
  }
  return objects.size() > earlier_count;
}

}  // namespace

void ScannedReplicaCheck::start_comparison(engine::Coordinator& coordinator) {
  if (job_.get_backend().cluster.get_replica_comparator() != nullptr)
    branch_ = coordinator.start_branch(std::bind_front(&ScannedReplicaCheck::compare_copies, this));
}

void ScannedReplicaCheck::compare_copies(engine::Coordinator& coordinator) {
  engine::RangeSet keys;
  for (auto cursor = coordinator.open_cursor(scan::kReplicaReadsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    keys.add_range(get_checksum_keys(cursor->get_key(), cursor->get_record()));
  }
  if (keys.is_empty()) return;
  store::Cluster& cluster = job_.get_backend().cluster;
  const job::JobParameters& parameters = job_.get_parameters();
  scan::checksum_primaries(coordinator, cluster, parameters.settings, parameters.scan_options,
                           kChecksumStageName, keys);
  // The counts include whiteouts, which the OSDs remove when they trim snapshots.
  const engine::RangeSet differing_keys = find_differing_keys(coordinator, !may_trim_clones(job_));
  if (differing_keys.is_empty()) return;
  for (const store::PoolId pool : parameters.settings.data_pools)
    describe_differences(coordinator, cluster.get_pool(pool), differing_keys);
}

void ScannedReplicaCheck::describe_differences(engine::Coordinator& coordinator, const store::PoolInfo& pool,
                                               const engine::RangeSet& differing_keys) {
  store::ReplicaComparator& comparator = *job_.get_backend().cluster.get_replica_comparator();
  std::vector<store::PgCopies> pgs = comparator.list_pg_copies(pool.id);
  std::erase_if(pgs, [&](const store::PgCopies& pg) {
    return std::ranges::none_of(
        differing_keys.get_ranges(),
        std::bind_front(engine::do_ranges_overlap, scan::get_manifest_keys(pool.id, pg.range)));
  });
  std::set<std::string> pg_ids;
  for (const store::PgCopies& pg : pgs) pg_ids.insert(pg.pg_id);
  const job::JobParameters& parameters = job_.get_parameters();
  if (!pg_ids.empty() && !pool.erasure_coded) {
    digest_data_objects(coordinator, comparator, pool,
                        scan::make_path_parameters(parameters.settings, parameters.scan_options), pg_ids);
  }
  for (const store::PgCopies& pg : pgs) {
    if (!append_differing_objects(coordinator, pool.id, pg, differing_objects_) &&
        std::cmp_greater_equal(pg.osds.size(), pool.size))
      unnamed_pg_ids_.insert(pg.pg_id);
  }
  differing_pg_ids_.merge(pg_ids);
}

void ScannedReplicaCheck::require_equal_copies() {
  if (branch_) branch_->join();
  if (differing_pg_ids_.empty()) return;
  const std::string message =
      fmt::format("the scan has read replicas of PGs whose copies differ. Repair the PGs {}; {}",
                  fmt::join(differing_pg_ids_, " "), admin::kPgRepairAdvice);
  admin::InconsistentPgsError(message, unnamed_pg_ids_, differing_objects_).store_refusal(job_);
  admin::require_no_stored_refusal(job_);
}

}  // namespace nsrebuild::recovery
