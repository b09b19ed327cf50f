// Measures a running stage for display: its rates, remaining time and slowest hosts, and the hosts that lack
// an agent.
#pragma once

#include <span>

#include "engine/state/catalog.h"

namespace nsrebuild::engine {

class StageMeter {
 public:
  // The rates cover the time since `now`, so they exclude what an earlier coordinator has done.
  StageMeter(const Stage& stage, Duration now);

  // Reads the stage's progress_ppm, and sets its rates, its remaining time and Progress::slowest_hosts. `now`
  // must increase.
  void describe_stage(Progress& progress, Duration now);
  // Returns nullopt unless a task of the stage has a preferred host.
  std::optional<AgentCoverage> measure_coverage(std::span<const WorkerInfo> live_workers) const;

 private:
  uint64_t estimate_remaining_us(uint64_t progress_ppm, Duration now);

  const Stage& stage_;
  const StageStatus initial_status_;
  const Duration start_time_;
  std::deque<std::pair<Duration, uint64_t>> recent_progress_;  // Times and progress_ppm, oldest first.
  std::map<std::string, std::vector<uint32_t>> task_indexes_;  // By preferred host.
};

}  // namespace nsrebuild::engine
