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

// What one OSD reads per second.
struct OsdSpeed {
  double metadata_objects;
  double data_objects;
};
constexpr OsdSpeed kRotationalSpeed{32, 560};
constexpr OsdSpeed kSolidStateSpeed{4000, 20'000};
constexpr OsdSpeed kRotationalDeviceSpeed{7000, 150'000};
constexpr OsdSpeed kSolidStateDeviceSpeed{25'000, 300'000};
constexpr double kCpuSecondsPerObject = 12e-6;
constexpr double kFixedSeconds = 2;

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

void inspect_pool(const job::Backend& backend, PoolReport& survey) {
  survey.placements = backend.cluster.list_pg_placements(survey.pool.id);
  try {
    require_usable_pool(backend, survey.pool, survey.placements);
    const auto take_sample = [&] {
      require_capability(format_pool_capability(survey.pool.name),
                         [&] { sample_objects(backend.store, survey); });
    };
    const auto check_consistency = [&] {
      // With an inactive PG the query would only time out. The job repeats it before its first write.
      if (absl::c_none_of(survey.placements, std::mem_fn(&store::PgPlacement::is_inactive)))
        require_consistent_pgs(backend.cluster, survey.pool);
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

double estimate_objects_per_second(const PoolReport& survey, const store::PgPlacement& pg,
                                   const ScanSetup& setup) {
  const auto select_speed = [&](OsdSpeed speed) {
    return survey.is_metadata_pool ? speed.metadata_objects : speed.data_objects;
  };
  if (setup.device_osds.contains(pg.primary_osd)) {
    const double decoding_speed = setup.cpu_speed * select_speed(kSolidStateDeviceSpeed);
    return pg.is_rotational ? std::min(decoding_speed, select_speed(kRotationalDeviceSpeed)) : decoding_speed;
  }
  return survey.measured_objects_per_second.value_or(
      select_speed(pg.is_rotational ? kRotationalSpeed : kSolidStateSpeed));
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

// The scan waits for the busiest OSD, or for the threads, each of which reads one OSD at a time.
double Preflight::estimate_seconds(uint64_t thread_count, const ScanSetup& setup) const {
  std::map<int32_t, double> osd_seconds;
  double total_seconds = 0;
  double max_seconds = 0;
  for (const PoolReport& survey : pools) {
    for (const store::PgPlacement& pg : survey.placements) {
      const double share = (static_cast<double>(pg.range.last - pg.range.first) + 1) / kPositionCount;
      const double seconds =
          share * static_cast<double>(survey.object_count) / estimate_objects_per_second(survey, pg, setup);
      total_seconds += seconds;
      if (pg.primary_osd >= 0) max_seconds = std::max(max_seconds, osd_seconds[pg.primary_osd] += seconds);
    }
  }
  const auto threads = static_cast<double>(thread_count);
  return kFixedSeconds + std::max(max_seconds, total_seconds / threads) +
         kCpuSecondsPerObject * static_cast<double>(count_objects()) / threads / setup.cpu_speed;
}

Preflight run_preflight(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                        const std::string& state_pool_name) {
  require_stopped(filesystem);
  return inspect_cluster(backend, filesystem, state_pool_name);
}

Preflight inspect_cluster(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const std::string& state_pool_name) {
  require_registered_rank(filesystem);
  require_assignable_ranks(filesystem);
  Preflight preflight{.refuses_client_sessions = filesystem.refuses_client_sessions};
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (filesystem.uses_pool(pool.id)) preflight.pools.push_back({pool, pool.id == filesystem.metadata_pool});
  }
  // In the order in which their errors take precedence.
  std::vector<std::function<void()>> checks;
  checks.emplace_back([&] {
    require_capability(kMonitorCapability, [&] { backend.cluster.probe_monitor_commands(filesystem.name); });
  });
  checks.emplace_back([&] { require_exclusive_pools(backend, filesystem); });
  for (PoolReport& survey : preflight.pools) checks.emplace_back([&] { inspect_pool(backend, survey); });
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
  return preflight;
}

}  // namespace nsrebuild::admin
