#include "admin/readiness.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <random>

#include "admin/read_sample.h"
#include "cephfs/journal.h"
#include "engine/concurrency.h"

namespace nsrebuild::admin {
namespace {

// A hard drive serves about 32 dirfrags per second, so the first sample is small.
constexpr uint64_t kFirstSampleObjectCount = 32;
constexpr uint64_t kMaxSampleObjectCount = 2048;
constexpr int kMaxSampleCount = 12;
constexpr double kSampleSeconds = 1;

constexpr uint64_t kJournalObjectBytes = 4 << 20;

constexpr size_t kSortedKeyCount = 1 << 14;
constexpr engine::Duration kCpuSampleDuration = std::chrono::milliseconds(500);
// A round figure. A thread of a fully loaded host like that of docs/performance.md reaches 650.
constexpr double kReferenceSortsPerSecond = 1000;

// The agents of one host share its cores.
struct HostCapacity {
  uint64_t thread_count = 0;
  uint64_t core_count = 0;
};

void add_capacity(const AgentAdvertisement& process, std::map<std::string, HostCapacity>& hosts) {
  HostCapacity& host = hosts[process.host];
  host.thread_count += process.thread_count;
  host.core_count = std::max<uint64_t>(host.core_count, process.core_count);
}

uint64_t count_usable_threads(const std::map<std::string, HostCapacity>& hosts) {
  uint64_t thread_count = 0;
  for (const auto& [name, host] : hosts) thread_count += std::min(host.thread_count, host.core_count);
  return std::max<uint64_t>(thread_count, 1);
}

StorageServer::AgentState get_agent_state(const AgentAdvertisement& agent, const AgentAdvertisement& own) {
  if (agent.filesystem_name != own.filesystem_name) return StorageServer::kNone;
  if (agent.state_pool_name != own.state_pool_name) return StorageServer::kOtherStatePool;
  return agent.build_id == own.build_id ? StorageServer::kRunning : StorageServer::kOtherBuild;
}

void measure_pool(const job::Backend& backend, PoolReport& pool) {
  ReadSample total;
  uint64_t object_count = kFirstSampleObjectCount;
  int sample_count = 0;
  for (const store::PgPlacement& pg : pool.placements) {
    if (pg.is_inactive) continue;
    const ReadSample sample = read_sample(backend, pool, pg, object_count, /*index=*/0);
    total.object_count += sample.object_count;
    total.seconds += sample.seconds;
    if (++sample_count == kMaxSampleCount || total.seconds >= kSampleSeconds) break;
    object_count = std::min(4 * object_count, kMaxSampleObjectCount);
  }
  if (total.object_count > 0 && total.seconds > 0)
    pool.measured_objects_per_second = static_cast<double>(total.object_count) / total.seconds;
}

}  // namespace

Readiness assess_deployment(Preflight preflight, const AgentAdvertisement& own,
                            std::span<const AgentAdvertisement> agents, double cpu_speed) {
  std::map<std::string, StorageServer::AgentState> agent_states;
  std::map<std::string, HostCapacity> capacities;
  ScanSetup setup{.cpu_speed = cpu_speed};
  std::set<int32_t> unknown_format_osds;
  const auto add_worker = [&](const AgentAdvertisement& process) {
    add_capacity(process, capacities);
    setup.device_osds.insert(process.readable_osds.begin(), process.readable_osds.end());
    unknown_format_osds.insert(process.unknown_format_osds.begin(), process.unknown_format_osds.end());
  };
  add_worker(own);
  for (const AgentAdvertisement& agent : agents) {
    const StorageServer::AgentState state = get_agent_state(agent, own);
    agent_states[agent.host] = std::max(agent_states[agent.host], state);
    if (state == StorageServer::kRunning) add_worker(agent);
  }

  Readiness readiness{std::move(preflight)};
  std::set<int32_t> primary_osds;
  for (const PoolReport& pool : readiness.preflight.pools) {
    for (const store::PgPlacement& pg : pool.placements) {
      if (pg.primary_osd < 0 || !primary_osds.insert(pg.primary_osd).second) continue;
      StorageServer& server = readiness.servers[pg.host];
      server.agent_state = agent_states[pg.host];
      (setup.device_osds.contains(pg.primary_osd)     ? server.readable_osds
       : unknown_format_osds.contains(pg.primary_osd) ? server.unknown_format_osds
                                                      : server.inaccessible_osds)
          .insert(pg.primary_osd);
    }
  }
  const auto estimate_seconds = [&] {
    return readiness.preflight.estimate_seconds(count_usable_threads(capacities), setup);
  };
  readiness.seconds = estimate_seconds();
  setup.device_osds.insert(unknown_format_osds.begin(), unknown_format_osds.end());
  readiness.known_format_seconds = estimate_seconds();
  for (const auto& [host, server] : readiness.servers) {
    capacities.try_emplace(host, HostCapacity{own.thread_count, own.core_count});
    setup.device_osds.insert(server.inaccessible_osds.begin(), server.inaccessible_osds.end());
    for (const int32_t osd : server.unknown_format_osds) setup.device_osds.erase(osd);
  }
  readiness.best_seconds = estimate_seconds();
  return readiness;
}

void measure_read_speeds(const job::Backend& backend, Preflight& preflight) {
  for (PoolReport& pool : preflight.pools) {
    if (!pool.timeout_message) measure_pool(backend, pool);
  }
}

void measure_journals(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                      Preflight& preflight) {
  const auto pool = std::ranges::find_if(preflight.pools, &PoolReport::is_metadata_pool);
  if (pool == preflight.pools.end() || pool->timeout_message ||
      std::ranges::any_of(pool->placements, &store::PgPlacement::is_inactive))
    return;
  for (const store::Rank rank : filesystem.in_ranks) {
    const store::ObjectId object{pool->pool.id, "",
                                 cephfs::format_object_name(cephfs::get_journal_inode(rank), 0)};
    try {
      const auto header =
          cephfs::decode_journal_header(backend.store.read_object({object, store::ByteRange{}}).data);
      const uint64_t length = header.write_position - header.expire_position;
      if (length / kJournalObjectBytes <= pool->object_count)
        preflight.journal_bytes = std::max(preflight.journal_bytes, length);
    } catch (const std::exception& error) {
      spdlog::debug("the estimate omits the journal of rank {}: {}", rank, error.what());
    }
  }
}

// Sorting is the largest part of a job's work.
double measure_cpu_speed(engine::Runtime& runtime, uint32_t thread_count) {
  std::atomic<uint64_t> sort_count = 0;
  const engine::Duration start_time = runtime.get_monotonic_time();
  engine::for_each_index(runtime, thread_count, thread_count, [&](size_t index) {
    std::mt19937_64 generator(index);
    std::vector<uint64_t> keys(kSortedKeyCount);
    do {
      std::ranges::generate(keys, std::ref(generator));
      std::ranges::sort(keys);
      sort_count += keys.front() <= keys.back() ? 1 : 0;
    } while (runtime.get_monotonic_time() - start_time < kCpuSampleDuration);
  });
  const double seconds = std::chrono::duration<double>(runtime.get_monotonic_time() - start_time).count();
  return static_cast<double>(sort_count) / seconds / thread_count / kReferenceSortsPerSecond;
}

}  // namespace nsrebuild::admin
