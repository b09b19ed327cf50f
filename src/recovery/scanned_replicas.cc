#include "recovery/scanned_replicas.h"

#include <fmt/format.h>

#include "recovery/replica_digests.h"
#include "scan/manifest.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kMaxStoredObjectCount = 1024;

// A later job compares these objects again, because the PG's last deep scrub may precede the damage.
void append_differing_objects(engine::DatasetReader& datasets, const store::PoolInfo& pool,
                              std::vector<admin::DifferingObject>& objects) {
  for (auto cursor = datasets.open_cursor(kObjectDigestsDataset, scan::get_manifest_keys(pool.id));
       cursor->is_valid() && objects.size() < kMaxStoredObjectCount;) {
    const uint64_t key = cursor->get_key();
    std::map<std::string, std::multiset<uint64_t>> digests_by_name;
    for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
      const NamedDigest digest = cursor->get_record();
      digests_by_name[digest.name].insert(digest.copy.digest);
    }
    const uint32_t pg_index = store::compute_pg_index(static_cast<uint32_t>(key), pool.pg_count);
    for (const auto& [name, digests] : digests_by_name) {
      if (digests.size() == 1 || *digests.begin() != *digests.rbegin())
        objects.push_back({pool.id, store::format_pg_id(pool.id, pg_index), {name}});
    }
  }
}

}  // namespace

void ScannedReplicaCheck::start_digests(engine::Coordinator& coordinator) {
  if (job_.get_backend().cluster.get_replica_comparator() != nullptr)
    branch_ = coordinator.start_branch(std::bind_front(&ScannedReplicaCheck::compare_copies, this));
}

void ScannedReplicaCheck::compare_copies(engine::Coordinator& coordinator) {
  std::map<store::PoolId, std::map<uint32_t, uint32_t>> ranges_by_pool;  // First positions, by last position.
  for (auto cursor = coordinator.open_cursor(scan::kReplicaReadsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const auto [pool, range] = cursor->get_record();
    ranges_by_pool[pool][range.last] = range.first;
  }
  store::Cluster& cluster = job_.get_backend().cluster;
  const job::JobParameters& parameters = job_.get_parameters();
  const scan::PathParameters paths = scan::make_path_parameters(parameters.settings, parameters.scan_options);
  for (const auto& [pool, ranges] : ranges_by_pool) {
    // The PGs may have split or merged since.
    const auto was_read = [&ranges = ranges](store::HashRange pg_range) {
      const auto range = ranges.lower_bound(pg_range.first);
      return range != ranges.end() && range->second <= pg_range.last;
    };
    const store::PoolInfo info = cluster.get_pool(pool);
    differing_pg_ids_.merge(
        list_differing_pgs(coordinator, *cluster.get_replica_comparator(), info, paths, was_read));
    append_differing_objects(coordinator, info, differing_objects_);
  }
}

void ScannedReplicaCheck::require_equal_copies() {
  if (branch_) branch_->join();
  if (differing_pg_ids_.empty()) return;
  const std::string message =
      fmt::format("the scan has read replicas of PGs whose copies differ. Repair the PGs {}; {}",
                  fmt::join(differing_pg_ids_, " "), admin::kPgRepairAdvice);
  std::set<std::string> unnamed_pg_ids = differing_pg_ids_;
  for (const admin::DifferingObject& object : differing_objects_) unnamed_pg_ids.erase(object.pg_id);
  admin::InconsistentPgsError(message, unnamed_pg_ids, differing_objects_).store_refusal(job_);
  admin::require_no_stored_refusal(job_);
}

}  // namespace nsrebuild::recovery
