#include "recovery/replica_counts.h"

#include <fmt/format.h>

#include "admin/pool_conditions.h"
#include "base/shortcuts.h"
#include "engine/groups.h"
#include "job/own_writes.h"
#include "recovery/outside_writes.h"
#include "recovery/replica_digests.h"
#include "scan/manifest.h"
#include "scan/pool_state.h"
#include "scan/scan_counts.h"
#include "scan/scan_paths.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kStageName[] = "count_replica_keys";
constexpr Dataset<std::string> kOmissionsDataset{"omitted_dentries"};
constexpr std::chrono::seconds kReportPollInterval{1};
constexpr size_t kMaxDescribedCount = 10;

void count_replica_keys(engine::TaskContext& context, store::ReplicaComparator& comparator) {
  const auto parameters =
      deserialize<std::pair<store::PoolId, engine::RangeSet>>(context.get_stage_parameters());
  const store::PoolId pool = parameters.first;
  engine::GroupReader reader(context, scan::kIncompleteDirfragsDataset);
  engine::for_each_key_batch(
      context, {scan::kIncompleteDirfragsDataset}, [&](std::span<const uint64_t> keys) {
        std::vector<scan::IncompleteDirfrag> dirfrags;
        std::vector<store::ReplicaRequest> requests;
        for (const uint64_t key : keys) {
          if (!parameters.second.contains_range({key, key})) continue;
          reader.read_group(key, [&](scan::IncompleteDirfrag&& dirfrag) {
            requests.push_back({dirfrag.name});
            dirfrags.push_back(std::move(dirfrag));
          });
        }
        for (auto dirfrag = dirfrags.begin();
             const store::ReplicaResult& result : comparator.compare_copies(pool, requests, false)) {
          const auto& [name, version, key_count] = *dirfrag++;
          if (result.difference.empty() && (result.version != version || result.key_count <= key_count))
            continue;
          const std::string copies = result.difference.empty()
                                         ? fmt::format("the OSDs now return {}", result.key_count)
                                         : result.difference;
          context.get_output(kOmissionsDataset)
              .append_record(scan::get_manifest_key(pool, store::compute_position("", name)),
                             fmt::format("it read {} omap keys of {} in PG {}, and {}", key_count, name,
                                         result.pg_id, copies));
        }
      });
}

// By PG index.
std::vector<uint64_t> read_listed_counts(engine::DatasetReader& datasets, store::PoolId pool,
                                         size_t pg_count) {
  std::vector<uint64_t> counts(pg_count);
  for (auto cursor =
           datasets.open_cursor(scan::kListedCountsDataset,
                                {scan::get_manifest_key(pool, 0), scan::get_manifest_key(pool, UINT32_MAX)});
       cursor->is_valid(); cursor->advance()) {
    counts[store::compute_pg_index(static_cast<uint32_t>(cursor->get_key()), pg_count)] +=
        cursor->get_record();
  }
  return counts;
}

uint64_t count_listable_objects(const store::PgCounters& pg) { return pg.object_count + pg.whiteout_count; }

// Whether `pools` has exact counts of all scanned PGs, with the sum `listed_object_count`.
bool is_total_equal(const FilesystemCounters& pools, const scan::PoolStates& scanned_states,
                    uint64_t listed_object_count) {
  uint64_t object_count = 0;
  for (const auto& [pool, counters] : pools) {
    if (counters.pgs.size() != scanned_states.at(pool).pgs.size()) return false;
    for (const auto& [index, pg] : counters.pgs) {
      if (pg.is_uncertain) return false;
      object_count += count_listable_objects(pg);
    }
  }
  return object_count == listed_object_count;
}

// Removes from `counters` the PGs that have had all of their objects listed, or may have gained objects since
// `scanned`. Returns the indexes of the others.
std::vector<uint32_t> keep_incomplete_pgs(store::Cluster& cluster, store::PoolId pool,
                                          const scan::PoolState& scanned,
                                          std::span<const uint64_t> listed_counts,
                                          store::PoolCounters& counters) {
  std::erase_if(counters.pgs, [&](const auto& entry) {
    const auto& [index, pg] = entry;
    return pg.is_uncertain || index >= listed_counts.size() ||
           count_listable_objects(pg) <= listed_counts[index];
  });
  if (counters.pgs.empty()) return {};
  store::PgVersionQuery query{pool, cluster.get_pool(pool).pg_count};
  if (query.pg_count != scanned.pgs.size()) counters.pgs.clear();
  for (const auto& [index, pg] : counters.pgs) query.pg_indices.push_back(index);
  std::vector<uint32_t> pg_indexes;
  for (auto index = query.pg_indices.begin(); const uint64_t version : cluster.read_pg_versions(query)) {
    if (version == scanned.pgs[*index].version) {
      pg_indexes.push_back(*index);
    } else {
      counters.pgs.erase(*index);
    }
    ++index;
  }
  return pg_indexes;
}

// A whiteout that was trimmed after it was listed would otherwise offset an object that the scan has omitted.
FilesystemCounters add_trimmed_whiteouts(FilesystemCounters pools, const FilesystemCounters& earlier_pools) {
  for (const auto& [pool, earlier] : earlier_pools) {
    for (auto& [index, pg] : pools[pool].pgs) {
      if (earlier.pgs.contains(index))
        pg.whiteout_count = std::max(pg.whiteout_count, earlier.pgs.at(index).whiteout_count);
    }
  }
  return pools;
}

// Returns the indexes of the PGs for which `counters` do not show that all objects were listed.
std::set<uint32_t> list_uncounted_pgs(const store::PoolCounters& counters, uint32_t pg_count,
                                      std::span<const uint64_t> listed_counts) {
  std::set<uint32_t> pg_indexes;
  for (uint32_t index = 0; index < pg_count; ++index) {
    const auto pg = counters.pgs.find(index);
    if (pg == counters.pgs.end() || pg->second.is_uncertain || pg_count != listed_counts.size() ||
        count_listable_objects(pg->second) > listed_counts[index])
      pg_indexes.insert(index);
  }
  return pg_indexes;
}

// Compares the devices of the data PGs `pg_indexes`, whose statistics prove nothing, and describes each
// deficit.
std::vector<std::string> compare_uncounted_pgs(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                               store::PoolId pool, const scan::PoolState& scanned,
                                               const std::set<uint32_t>& pg_indexes) {
  const job::JobParameters& parameters = job.get_parameters();
  store::Cluster& cluster = job.get_backend().cluster;
  const store::PoolInfo info = cluster.get_pool(pool);
  if (pg_indexes.empty() || pool == parameters.settings.metadata_pool || info.size < 2 ||
      !scan::uses_devices(parameters.scan_options.path) || !coordinator.has_device_worker())
    return {};
  std::set<std::string> pg_ids;
  for (const uint32_t index : pg_indexes) pg_ids.insert(store::format_pg_id(pool, index));
  const std::map<std::string, PgCounts> counts =
      count_data_copies(coordinator, *cluster.get_replica_comparator(), info,
                        scan::make_path_parameters(parameters.settings, parameters.scan_options), pg_ids);
  std::vector<std::string> omissions;
  store::PoolCounters counters;  // The primary may have no sum, or may have changed since the scan.
  for (const uint32_t index : pg_indexes) {
    const auto pg = counts.find(store::format_pg_id(pool, index));
    if (pg == counts.end()) continue;
    if (!pg->second.has_smaller_primary) {
      counters.pgs[index].object_count = pg->second.max_listed_count;
    } else {
      omissions.push_back(fmt::format("the primary of PG {} has fewer objects than a replica", pg->first));
    }
  }
  const std::vector<uint64_t> listed_counts = read_listed_counts(coordinator, pool, scanned.pgs.size());
  for (const uint32_t index : keep_incomplete_pgs(cluster, pool, scanned, listed_counts, counters)) {
    omissions.push_back(fmt::format("osd.{} listed {} objects of PG {}, and another OSD has {}",
                                    scanned.pgs[index].primary_osd, listed_counts[index],
                                    store::format_pg_id(pool, index), counters.pgs[index].object_count));
  }
  return omissions;
}

}  // namespace

void register_replica_count_task(engine::TaskRegistry& registry, store::Cluster& cluster) {
  registry[kStageName] = [&cluster](engine::TaskContext& context) {
    count_replica_keys(context, *cluster.get_replica_comparator());
  };
}

void require_no_omission(const job::RecoveryJob& job, std::vector<std::string> omissions) {
  if (omissions.empty()) return;
  if (omissions.size() > kMaxDescribedCount) {
    omissions[kMaxDescribedCount] = "and others";
    omissions.resize(kMaxDescribedCount + 1);
  }
  const std::string message = fmt::format(
      "the scan is incomplete ({}). Stop each primary OSD whose disk is damaged, or else repair the PGs, "
      "after starting or replacing their OSDs that are down; {}",
      fmt::join(omissions, "; "), admin::kPgRepairAdvice);
  admin::InconsistentPgsError(message, {}).store_refusal(job);
  admin::require_no_stored_refusal(job);
}

OmittedObjects list_omitted_objects(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                    uint64_t listed_object_count,
                                    const std::set<std::string>& skipped_pg_ids) {
  const scan::PoolStates scanned_states =
      deserialize<scan::PoolBaseline>(coordinator.get_value(job::kScanBaselineValue).value()).states;
  store::Cluster& cluster = job.get_backend().cluster;
  const FilesystemCounters scan_counters = read_scan_counters(coordinator);
  FilesystemCounters pools = scan_counters;
  if (!are_shortcuts_enabled() || !are_current(pools) ||
      !is_total_equal(pools, scanned_states, listed_object_count))
    pools = collect_counters(admin::make_pg_surveyor(coordinator, job, "check").survey_pools({}));
  const FilesystemCounters untrimmed_pools = add_trimmed_whiteouts(pools, scan_counters);
  const bool has_equal_total = is_total_equal(untrimmed_pools, scanned_states, listed_object_count);
  if (has_equal_total) pools.clear();

  OmittedObjects omitted{.is_total_equal = has_equal_total};
  for (auto& [pool, counters] : pools) {
    const scan::PoolState& scanned = scanned_states.at(pool);
    std::erase_if(counters.pgs, [&, pool = pool](const auto& entry) {
      return skipped_pg_ids.contains(store::format_pg_id(pool, entry.first));
    });
    const std::vector<uint64_t> listed_counts = read_listed_counts(coordinator, pool, scanned.pgs.size());
    for (int poll_count = 0;; ++poll_count) {
      const std::vector<uint32_t> pg_indexes =
          keep_incomplete_pgs(cluster, pool, scanned, listed_counts, counters);
      if (pg_indexes.empty() || counters.is_current) break;
      const auto waited_time = poll_count * kReportPollInterval;
      if (waited_time > kReportMargin && waited_time >= kReportMargin + cluster.query_statistics_period())
        break;
      if (poll_count > 0) coordinator.wait_with_reason(kReportWaitReason, kReportPollInterval);
      counters = cluster.query_pg_counters(pool, pg_indexes).value();
    }
    std::set<uint32_t> uncounted_indexes =
        list_uncounted_pgs(untrimmed_pools.at(pool), cluster.get_pool(pool).pg_count, listed_counts);
    for (const auto& [index, pg] : counters.pgs) {
      uncounted_indexes.erase(index);
      omitted.descriptions.push_back(fmt::format(
          "osd.{} listed {} objects of PG {}, whose statistics count {}", scanned.pgs[index].primary_osd,
          listed_counts[index], store::format_pg_id(pool, index), count_listable_objects(pg)));
    }
    std::ranges::move(compare_uncounted_pgs(coordinator, job, pool, scanned, uncounted_indexes),
                      std::back_inserter(omitted.descriptions));
  }
  // A device reader counts at one version, so it also covers a PG that was written, and needs no capability.
  for (auto cursor = coordinator.open_cursor(scan::kIncompleteCopiesDataset, {}); cursor->is_valid();
       cursor->advance()) {
    if (const auto [pg_id, osd] = cursor->get_record(); !skipped_pg_ids.contains(pg_id))
      omitted.descriptions.push_back(fmt::format("the devices of osd.{} lack objects of PG {}", osd, pg_id));
  }
  return omitted;
}

void require_complete_dirfrags(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               const engine::RangeSet& keys) {
  if (!coordinator.open_cursor(scan::kIncompleteDirfragsDataset, {})->is_valid()) return;
  const store::PoolId pool = job.get_parameters().settings.metadata_pool;
  job.get_backend().cluster.get_replica_comparator()->require_readable_replicas(pool);
  coordinator.run_stage({.name = kStageName,
                         .progress_label = "plan",
                         .parameters = serialize(std::pair(pool, keys)),
                         .inputs = {scan::kIncompleteDirfragsDataset},
                         .record_cost_us = 300});
  std::vector<std::string> omissions;
  for (auto cursor = coordinator.open_cursor(kOmissionsDataset, {});
       cursor->is_valid() && omissions.size() <= kMaxDescribedCount; cursor->advance()) {
    omissions.push_back(cursor->get_record());
  }
  require_no_omission(job, std::move(omissions));
}

}  // namespace nsrebuild::recovery
