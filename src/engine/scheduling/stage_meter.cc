#include "engine/scheduling/stage_meter.h"

#include <absl/numeric/int128.h>

#include <algorithm>

namespace nsrebuild::engine {

StageMeter::StageMeter(const Stage& stage, Duration now)
    : stage_(stage),
      initial_status_(stage.get_status()),
      start_time_(now),
      recent_progress_{{now, initial_status_.progress_ppm}} {
  for (uint32_t index = 0; index < stage.definition.tasks.size(); ++index) {
    const std::string& host = stage.definition.tasks[index].preferred_host;
    if (!host.empty()) task_indexes_[host].push_back(index);
  }
}

// Tasks differ in cost, as the PGs of two pools do, so the estimate follows the pace of the latest third of
// the elapsed time.
uint64_t StageMeter::estimate_remaining_us(uint64_t progress_ppm, Duration now) {
  const Duration window_start = now - std::max<Duration>((now - start_time_) / 3, std::chrono::seconds(3));
  while (recent_progress_.size() > 1 && recent_progress_[1].first <= window_start)
    recent_progress_.pop_front();
  const auto [earlier_time, earlier_ppm] = recent_progress_.front();
  recent_progress_.emplace_back(now, progress_ppm);
  if (progress_ppm <= earlier_ppm || progress_ppm >= 1'000'000) return 0;
  return (now - earlier_time).count() * (1'000'000 - progress_ppm) / (progress_ppm - earlier_ppm);
}

void StageMeter::describe_stage(Progress& progress, Duration now) {
  const auto compute_rate = [elapsed_us = std::max<int64_t>(1, (now - start_time_).count())](uint64_t count) {
    return absl::Uint128Low64(absl::uint128(count) * 1'000'000 / elapsed_us);
  };
  StageStatus& status = progress.stages[stage_.index];
  status.remaining_us = estimate_remaining_us(status.progress_ppm, now);
  status.records_per_second = compute_rate(status.written_records - initial_status_.written_records);
  auto initial_counters = initial_status_.counters;
  for (const auto& [name, count] : status.counters) {
    status.counter_rates[name] = compute_rate(count - initial_counters[name]);
  }

  std::vector<SlowHost>& hosts = progress.slowest_hosts;
  for (const auto& [host, task_indexes] : task_indexes_) {
    double uncovered_tasks = 0;
    for (const uint32_t index : task_indexes) {
      for (const KeyRange range : stage_.uncovered[index].get_ranges()) {
        uncovered_tasks += count_keys(range) / count_keys(stage_.definition.tasks[index].range);
      }
    }
    const double fraction = 1 - uncovered_tasks / static_cast<double>(task_indexes.size());
    if (uncovered_tasks > 0) hosts.push_back({host, static_cast<uint64_t>(1e6 * std::max(0.0, fraction))});
  }
  std::stable_sort(hosts.begin(), hosts.end(), [](const SlowHost& left, const SlowHost& right) {
    return left.progress_ppm < right.progress_ppm;
  });
  hosts.resize(std::min(hosts.size(), kMaxListedCount));
}

std::optional<AgentCoverage> StageMeter::measure_coverage(std::span<const WorkerInfo> live_workers) const {
  if (task_indexes_.empty() || stage_.definition.uses_grid) return std::nullopt;
  std::set<std::string_view> agent_hosts;
  for (const WorkerInfo& worker : live_workers) {
    if (worker.is_agent) agent_hosts.insert(worker.host);
  }
  AgentCoverage coverage{.data_host_count = task_indexes_.size()};
  for (const auto& [host, task_indexes] : task_indexes_) {
    if (!agent_hosts.contains(host) && ++coverage.agentless_host_count <= kMaxListedCount) {
      coverage.agentless_hosts.push_back(host);
    }
  }
  return coverage;
}

}  // namespace nsrebuild::engine
