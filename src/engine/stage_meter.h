// Measures a running stage for display: its rates, its slowest hosts, and the hosts that lack an agent.
#pragma once

#include <span>

#include "engine/catalog.h"

namespace nsrebuild::engine {

class StageMeter {
 public:
  // The rates cover the time since `now`, so they exclude what an earlier coordinator has done.
  StageMeter(const Stage& stage, Duration now);

  // Sets the stage's rates, and Progress::slowest_hosts. `now` must be later than at construction.
  void describe_stage(Progress& progress, Duration now) const;
  // Returns nullopt unless a task of the stage has a preferred host.
  std::optional<AgentCoverage> measure_coverage(std::span<const WorkerInfo> live_workers) const;

 private:
  const Stage& stage_;
  const StageStatus initial_status_;
  const Duration start_time_;
  std::map<std::string, std::vector<uint32_t>> task_indexes_;  // By preferred host.
};

}  // namespace nsrebuild::engine
