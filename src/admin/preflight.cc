// journal/preflight-and-progress.md states the source of each constant.
#include "admin/preflight.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <cerrno>

#include "admin/pool_conditions.h"
#include "admin/preconditions.h"
#include "engine/concurrency.h"

namespace nsrebuild::admin {
namespace {

constexpr double kPositionCount = 0x1p32;
constexpr uint64_t kSampleObjectCount = 1000;
constexpr int kMaxSampledPgCount = 8;
constexpr uint64_t kStateBytesPerInode = 300;
constexpr uint64_t kStateBytesPerLaterObject = 36;
constexpr uint64_t kStateBytesPerRebuiltInode = 200;  // In addition: its repair and its findings.
constexpr uint64_t kMaxEntriesPerDirfrag = 10'000;    // The default of mds_bal_split_size.

// Object names are hashed, so any range of positions is a random sample of the pool.
void sample_objects(store::ObjectReader& reader, PoolReport& survey) {
  uint64_t object_count = 0;
  uint64_t inode_count = 0;
  uint64_t position_count = 0;
  int pg_count = 0;
  for (const store::PgPlacement& pg : survey.placements) {
    if (pg.is_inactive) continue;
    reader.list_objects(survey.pool.id, pg.range, [&](const store::ListPage& page) {
      object_count += page.objects.size();
      inode_count += absl::c_count_if(page.objects,
                                      [](const auto& object) { return object.name.ends_with(".00000000"); });
      position_count += page.next_position - pg.range.first;
      return false;
    });
    if (object_count >= kSampleObjectCount || ++pg_count == kMaxSampledPgCount) break;
  }
  const double scale = kPositionCount / static_cast<double>(std::max<uint64_t>(position_count, 1));
  survey.object_count = static_cast<uint64_t>(scale * static_cast<double>(object_count));
  survey.inode_count = static_cast<uint64_t>(scale * static_cast<double>(inode_count));
}

// `deferred_pg_count` is the filesystem's PG count if a job follows, and otherwise 0. On a large cluster, the
// job searches for scrub errors by tasks, before it blocklists a client.
void inspect_pool(const job::Backend& backend, PoolReport& survey, size_t deferred_pg_count) {
  survey.placements = backend.cluster.list_pg_placements(survey.pool.id);
  const bool is_deferred = scan::is_survey_distributed(deferred_pg_count, Preflight{{survey}}.count_hosts());
  try {
    require_usable_pool(backend, survey.pool, survey.placements);
    const auto take_sample = [&] {
      require_capability(format_pool_capability(survey.pool.name),
                         [&] { sample_objects(backend.store, survey); });
    };
    const auto check_consistency = [&] {
      // With an inactive PG the query would only time out. The job repeats it before its first write.
      if (absl::c_none_of(survey.placements, std::mem_fn(&store::PgPlacement::is_inactive)))
        require_consistent_pgs(backend.cluster, survey.pool, /*asks_only_monitors=*/is_deferred);
    };
    engine::run_concurrently(backend.runtime, {take_sample, check_consistency});
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != ETIMEDOUT) throw;
    survey.timeout_message = error.what();
  }
}

std::vector<std::string> list_health_warnings(store::Cluster& cluster) {
  std::vector<std::string> warnings;
  for (const auto& [code, summary] : cluster.query_health_checks()) {
    if (code == "OSD_DOWN" || code == "OBJECT_UNFOUND" || code == "PG_AVAILABILITY" ||
        code == "PG_DEGRADED" || code == "PG_DAMAGED" || code.ends_with("FULL")) {
      warnings.push_back(fmt::format("{}: {}", code, summary));
    }
  }
  return warnings;
}

// A new state pool takes the metadata pool's OSDs and size. A pool without statistics yet shows 0 bytes.
std::optional<uint64_t> query_available_bytes(store::Cluster& cluster,
                                              const store::FilesystemInfo& filesystem,
                                              const std::string& state_pool_name) {
  const std::optional<store::PoolInfo> pool = cluster.find_pool(state_pool_name);
  const std::optional<store::PoolUsage> usage =
      cluster.get_pool_usage(pool ? pool->id : filesystem.metadata_pool);
  return usage && usage->available_bytes > 0 ? std::optional(usage->available_bytes) : std::nullopt;
}

// The inodes for which the metadata pool has too few objects to hold a dentry, as after its loss.
uint64_t count_rebuilt_inodes(const std::vector<PoolReport>& pools) {
  uint64_t file_count = 0;
  uint64_t max_dentry_count = 0;
  for (const PoolReport& survey : pools) {
    if (survey.is_metadata_pool) {
      max_dentry_count = kMaxEntriesPerDirfrag * survey.object_count;
    } else {
      file_count = std::max(file_count, survey.inode_count);
    }
  }
  return file_count - std::min(file_count, max_dentry_count);
}

}  // namespace

uint64_t Preflight::count_objects() const {
  uint64_t object_count = 0;
  for (const PoolReport& survey : pools) object_count += survey.object_count;
  return object_count;
}

uint64_t Preflight::count_hosts() const {
  std::set<std::string_view> hosts;
  for (const PoolReport& survey : pools) {
    for (const store::PgPlacement& pg : survey.placements) {
      if (!pg.host.empty()) hosts.insert(pg.host);
    }
  }
  return std::max<uint64_t>(hosts.size(), 1);
}

Preflight run_preflight(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                        const std::string& state_pool_name, bool defers_scrub_check) {
  require_stopped(filesystem);
  return inspect_cluster(backend, filesystem, state_pool_name, defers_scrub_check);
}

Preflight inspect_cluster(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const std::string& state_pool_name, bool defers_scrub_check) {
  require_registered_rank(filesystem);
  require_assignable_ranks(filesystem);
  Preflight preflight{.refuses_client_sessions = filesystem.refuses_client_sessions};
  size_t pg_count = 0;
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (!filesystem.uses_pool(pool.id)) continue;
    preflight.pools.push_back({pool, pool.id == filesystem.metadata_pool});
    pg_count += pool.pg_count;
  }
  // In the order in which their errors take precedence.
  std::vector<std::function<void()>> checks;
  checks.emplace_back([&] {
    require_capability(kMonitorCapability, [&] { backend.cluster.probe_monitor_commands(filesystem.name); });
  });
  checks.emplace_back([&] { require_exclusive_pools(backend, filesystem); });
  for (PoolReport& survey : preflight.pools)
    checks.emplace_back([&] { inspect_pool(backend, survey, defers_scrub_check ? pg_count : 0); });
  checks.emplace_back([&] { require_usable_state_pool(backend, filesystem, state_pool_name); });
  checks.emplace_back([&] {
    preflight.health_warnings = list_health_warnings(backend.cluster);
    preflight.has_full_osd = absl::c_any_of(preflight.health_warnings, [](const std::string& warning) {
      return warning.starts_with("OSD_FULL");
    });
    preflight.has_manager = backend.cluster.query_active_manager() != 0;
    preflight.available_bytes = query_available_bytes(backend.cluster, filesystem, state_pool_name);
  });
  engine::run_concurrently(backend.runtime, checks);
  for (const PoolReport& survey : preflight.pools) {
    preflight.state_bytes += kStateBytesPerInode * survey.inode_count +
                             kStateBytesPerLaterObject * (survey.object_count - survey.inode_count);
  }
  preflight.state_bytes += kStateBytesPerRebuiltInode * count_rebuilt_inodes(preflight.pools);
  return preflight;
}

}  // namespace nsrebuild::admin
