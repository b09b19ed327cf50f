#include "recovery/scratch_data.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "check/facts.h"
#include "job/scratch_pool.h"
#include "planner/records.h"
#include "planner/stages/check_snapshot_entries.h"
#include "planner/stages/classify_absent_objects.h"
#include "scan/ancestor_chain.h"

namespace nsrebuild::recovery {
namespace {

// The state pool's hosts store this much in less time than a pool's creation takes.
constexpr uint64_t kMinStateBytes = 256 << 20;
// The data pool's OSDs are often the slower ones, so they must be on far more hosts.
constexpr size_t kMinHostRatio = 4;

// The datasets that grow with the namespace, and that neither a later request nor a later job reads.
constexpr std::string_view kScratchDatasets[] = {
    scan::kAncestorChainsDataset,     planner::kDirectoryRowsDataset,
    planner::kResolutionsDataset,     planner::kIncompleteFilesDataset,
    planner::kRequiredParentsDataset, planner::kUnverifiedClaimsDataset,
    planner::kNamesDataset,           planner::kDeferredNamesDataset,
    planner::kLinkDecisionsDataset,   planner::kChildDepthsDataset,
    planner::kEntryChangesDataset,    planner::kPathRequestsDataset,
    planner::kTotalsDataset,          planner::kObjectEditsDataset,
    planner::kDentryBalancesDataset,  planner::kUncheckedChangesDataset,
    planner::kOtherPathsDataset,      planner::kRevisedRowsDataset,
    check::kDentryFactsDataset,       check::kInodeFactsDataset};

size_t count_primary_hosts(const std::vector<store::PgPlacement>& placements) {
  std::set<std::string_view> hosts;
  for (const store::PgPlacement& pg : placements) hosts.insert(pg.host);
  return hosts.size();
}

// Returns the data pool whose hosts to use. The CRUSH rule of an erasure-coded pool does not serve a
// replicated one.
std::optional<store::PoolInfo> select_scratch_model(store::Cluster& cluster,
                                                    const admin::Preflight& preflight,
                                                    store::PoolId state_pool) {
  if (preflight.state_bytes < kMinStateBytes || preflight.has_full_osd) return std::nullopt;
  size_t min_host_count = kMinHostRatio * count_primary_hosts(cluster.list_recent_pg_placements(state_pool));
  std::optional<store::PoolInfo> model;
  for (const admin::PoolReport& report : preflight.pools) {
    const size_t host_count = count_primary_hosts(report.placements);
    if (report.is_metadata_pool || report.pool.erasure_coded || host_count < min_host_count) continue;
    // A pool without statistics shows 0 bytes.
    const uint64_t available_bytes =
        cluster.get_pool_usage(report.pool.id).value_or(store::PoolUsage()).available_bytes;
    if (available_bytes > 0 && available_bytes < preflight.state_bytes) continue;
    model = report.pool;
    min_host_count = host_count + 1;
  }
  return model;
}

}  // namespace

uint32_t choose_pg_count(store::Cluster& cluster) {
  constexpr uint32_t kPgsPerOsd = 2;
  constexpr uint32_t kMinPgCount = 8;
  constexpr uint32_t kMaxPgCount = 1024;  // The default of mon_osd_max_initial_pgs.
  return std::clamp(std::bit_ceil(cluster.count_up_osds() * kPgsPerOsd), kMinPgCount, kMaxPgCount);
}

void create_scratch_pool(store::Cluster& cluster, const admin::Preflight& preflight, store::PoolId state_pool,
                         const std::string& filesystem_name) {
  const std::string name = job::get_scratch_pool_name(filesystem_name);
  try {
    const std::optional<store::PoolInfo> model = select_scratch_model(cluster, preflight, state_pool);
    if (!model) return;
    if (!cluster.query_pool_access(name).value_or(true))
      throw Error("this key may not use it; run `nsrebuild create-keys` again");
    cluster.create_pool_like(name, *model, choose_pg_count(cluster));
    spdlog::info("scratch data goes to pool '{}', on the hosts of pool '{}'", name, model->name);
  } catch (const Error& error) {
    spdlog::warn("scratch data stays in the state pool, because pool '{}' cannot be created: {}", name,
                 error.what());
  }
}

engine::ScratchSpec query_scratch_spec(store::Cluster& cluster, const std::string& filesystem_name) {
  const std::optional<store::PoolId> pool = job::find_scratch_pool(cluster, filesystem_name);
  if (!pool) return {};
  return {*pool, {std::begin(kScratchDatasets), std::end(kScratchDatasets)}};
}

}  // namespace nsrebuild::recovery
