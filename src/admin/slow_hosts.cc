#include "admin/slow_hosts.h"

#include <algorithm>
#include <cerrno>

#include "admin/read_sample.h"
#include "engine/concurrency.h"

namespace nsrebuild::admin {
namespace {

constexpr size_t kMinHostCount = 3;
constexpr uint32_t kThreadCount = 16;
// On a large cluster, a cheap round selects the slowest hosts, and typical ones to compare them with.
constexpr uint64_t kScreeningObjectCount = 16;
constexpr size_t kCandidateCount = 32;
constexpr size_t kControlCount = 5;
// Other load only adds time, so each host's fastest round counts.
constexpr uint32_t kRoundCount = 5;
constexpr uint64_t kSampleObjectCount = 64;
constexpr double kMinSlowdown = 2.5;
constexpr double kMinExcessSeconds = 0.005;

struct HostSample {
  const store::PgPlacement* pg = nullptr;
  bool is_control = true;
  double seconds = std::numeric_limits<double>::infinity();
  double slowdown = 0;
};

// Returns the lower of two middle values.
double compute_typical_seconds(std::vector<HostSample> samples) {
  std::erase_if(samples, [](const HostSample& sample) { return !sample.is_control; });
  std::ranges::sort(samples, {}, &HostSample::seconds);
  return std::max(samples[(samples.size() - 1) / 2].seconds, 1e-6);
}

std::vector<HostSample> select_controls_and_candidates(std::vector<HostSample> samples) {
  std::ranges::sort(samples, std::greater(), &HostSample::seconds);
  const size_t first_control = std::max(kCandidateCount, (samples.size() - kControlCount) / 2);
  for (size_t index = 0; index < kCandidateCount; ++index) samples[index].is_control = false;
  for (size_t index = 0; index < kControlCount; ++index)
    samples[kCandidateCount + index] = samples[first_control + index];
  samples.resize(kCandidateCount + kControlCount);
  return samples;
}

std::vector<HostSample> select_slow_hosts(std::vector<HostSample> samples, const PoolReport& pool,
                                          const SampleTimer& time_sample, engine::Runtime& runtime) {
  const auto run_round = [&](uint64_t object_count, uint32_t round) {
    engine::for_each_index(runtime, kThreadCount, samples.size(), [&](size_t index) {
      HostSample& sample = samples[index];
      sample.seconds = std::min(sample.seconds, time_sample(pool, *sample.pg, object_count, round));
    });
  };
  if (samples.size() > kCandidateCount + kControlCount) {
    run_round(kScreeningObjectCount, 0);
    samples = select_controls_and_candidates(std::move(samples));
    for (HostSample& sample : samples) sample = {sample.pg, sample.is_control};
  }
  for (uint32_t round = 1; round <= kRoundCount; ++round) run_round(kSampleObjectCount, round);
  const double typical_seconds = compute_typical_seconds(samples);
  const double slow_seconds = std::max(kMinSlowdown * typical_seconds, typical_seconds + kMinExcessSeconds);
  std::erase_if(samples, [&](const HostSample& sample) { return sample.seconds < slow_seconds; });
  for (HostSample& sample : samples) sample.slowdown = sample.seconds / typical_seconds;
  return samples;
}

// Returns one PG of each host that is not in `excluded_hosts`.
std::vector<HostSample> select_pgs(const PoolReport& pool, bool is_rotational,
                                   std::set<std::string> excluded_hosts) {
  std::vector<HostSample> samples;
  for (const store::PgPlacement& pg : pool.placements) {
    if (!pg.is_inactive && !pg.host.empty() && pg.is_rotational == is_rotational &&
        excluded_hosts.insert(pg.host).second)
      samples.push_back({&pg});
  }
  return samples;
}

}  // namespace

SampleTimer make_sample_timer(const job::Backend& backend, std::function<bool()> should_stop) {
  return [backend, should_stop = std::move(should_stop)](const PoolReport& pool, const store::PgPlacement& pg,
                                                         uint64_t object_count, uint32_t round) {
    if (should_stop()) return 0.0;
    const engine::Duration start_time = backend.runtime.get_monotonic_time();
    try {
      return read_sample(backend, pool, pg, object_count, round).seconds;
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ETIMEDOUT) throw;
      return std::chrono::duration<double>(backend.runtime.get_monotonic_time() - start_time).count();
    }
  };
}

std::vector<SlowHost> find_slow_hosts(const Preflight& preflight, const SampleTimer& time_sample,
                                      engine::Runtime& runtime) {
  std::vector<SlowHost> slow_hosts;
  std::set<std::string> slow_names;
  for (const PoolReport& pool : preflight.pools) {
    for (const bool is_rotational : {false, true}) {
      std::vector<HostSample> samples = select_pgs(pool, is_rotational, slow_names);
      if (samples.size() < kMinHostCount) continue;
      for (const HostSample& sample : select_slow_hosts(std::move(samples), pool, time_sample, runtime)) {
        slow_hosts.push_back({sample.pg->host, sample.slowdown});
        slow_names.insert(sample.pg->host);
      }
    }
  }
  for (SlowHost& host : slow_hosts) {
    for (const PoolReport& pool : preflight.pools) {
      for (const store::PgPlacement& pg : pool.placements) {
        if (pg.host == host.name) host.primary_osds.insert(pg.primary_osd);
      }
    }
  }
  std::ranges::sort(slow_hosts, std::greater(), &SlowHost::slowdown);
  return slow_hosts;
}

}  // namespace nsrebuild::admin
