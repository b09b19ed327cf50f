// The time of a job, as a sum of unit costs. journal/preflight-and-progress.md states the source of each.
#include <cmath>

#include "admin/preflight.h"

namespace nsrebuild::admin {
namespace {

// The damage of the benchmarks. The journals' length limits the changes that can be in flight.
constexpr uint64_t kInodesPerChange = 40;
constexpr uint64_t kMaxChangeCount = 15'000'000;

// What one OSD reads per second.
struct OsdSpeed {
  double metadata_objects;
  double data_objects;
};
constexpr OsdSpeed kRotationalSpeed{32, 560};
constexpr OsdSpeed kSolidStateSpeed{4000, 20'000};
constexpr OsdSpeed kRotationalDeviceSpeed{7000, 150'000};
constexpr OsdSpeed kSolidStateDeviceSpeed{25'000, 300'000};
constexpr double kJournalBytesPerSecond = 60e6;

// Seconds of one core.
struct UnitCosts {
  double object;      // Decoding, shuffling and planning.
  double read;        // Of a changed object.
  double copy_write;  // Of each copy of a changed object.
};
constexpr UnitCosts kOneHostCosts{12e-6, 0.17e-3, 0.19e-3};
constexpr UnitCosts kNetworkCosts{24e-6, 0.5e-3, 1.25e-3};
constexpr double kMaxCoresPerOsd = 4;
constexpr double kRotationalSecondsPerChange = 0.12;

constexpr double kFixedSeconds = 2;
constexpr double kStageCount = 45;
constexpr double kBarrierSeconds = 0.035;  // Times the square root of the number of other hosts.
// Each stage waits for the slowest host. Each doubling of the hosts adds this share of the median host's
// time.
constexpr double kTailShare = 0.1;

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

// The scan waits for the busiest OSD, or for the threads, each of which reads one OSD at a time.
double estimate_scan_seconds(std::span<const PoolReport> pools, double thread_count, const ScanSetup& setup) {
  std::map<int32_t, double> osd_seconds;
  double total_seconds = 0;
  double max_seconds = 0;
  for (const PoolReport& survey : pools) {
    for (const store::PgPlacement& pg : survey.placements) {
      const double share = (static_cast<double>(pg.range.last - pg.range.first) + 1) * 0x1p-32;
      const double seconds =
          share * static_cast<double>(survey.object_count) / estimate_objects_per_second(survey, pg, setup);
      total_seconds += seconds;
      if (pg.primary_osd >= 0) max_seconds = std::max(max_seconds, osd_seconds[pg.primary_osd] += seconds);
    }
  }
  return std::max(max_seconds, total_seconds / thread_count);
}

// Most changes are in `pool`, the metadata pool. Each of its OSDs has at least one core.
double estimate_repair_seconds(const PoolReport& pool, double change_count, const UnitCosts& costs,
                               double thread_count, double cpu_speed) {
  std::set<int32_t> osds;
  for (const store::PgPlacement& pg : pool.placements) osds.insert(pg.primary_osd);
  const auto osd_count = static_cast<double>(std::max<size_t>(osds.size(), 1));
  if (std::ranges::any_of(pool.placements, &store::PgPlacement::is_rotational))
    return change_count * kRotationalSecondsPerChange / osd_count;
  const double core_count = std::clamp(thread_count, osd_count, kMaxCoresPerOsd * osd_count);
  return change_count * (costs.read + pool.pool.size * costs.copy_write) / core_count / cpu_speed;
}

}  // namespace

uint64_t Preflight::count_assumed_changes() const {
  uint64_t inode_count = 0;
  for (const PoolReport& survey : pools) inode_count += survey.inode_count;
  return std::min(inode_count / kInodesPerChange, kMaxChangeCount);
}

double Preflight::estimate_seconds(uint64_t thread_count, const ScanSetup& setup) const {
  const auto threads = static_cast<double>(thread_count);
  const auto host_count = static_cast<double>(count_hosts());
  const UnitCosts& costs = host_count > 1 ? kNetworkCosts : kOneHostCosts;
  const auto working_host_count = std::min(host_count, threads);
  const double tail_factor = 1 + kTailShare * std::log2(working_host_count);

  const double scan_seconds =
      std::max(tail_factor * estimate_scan_seconds(pools, threads, setup),
               static_cast<double>(journal_bytes) / kJournalBytesPerSecond / setup.cpu_speed);
  double later_seconds = costs.object * static_cast<double>(count_objects()) / threads / setup.cpu_speed;
  if (const auto pool = std::ranges::find_if(pools, &PoolReport::is_metadata_pool); pool != pools.end())
    later_seconds += estimate_repair_seconds(*pool, static_cast<double>(count_assumed_changes()), costs,
                                             threads, setup.cpu_speed);
  return kFixedSeconds + kStageCount * kBarrierSeconds * std::sqrt(working_host_count - 1) + scan_seconds +
         tail_factor * later_seconds;
}

}  // namespace nsrebuild::admin
