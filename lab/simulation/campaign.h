// Runs many seeds in parallel.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "lab/simulation/scenario.h"

namespace nsrebuild::lab {

struct CampaignResult {
  std::map<uint64_t, std::vector<std::string>> violations;  // By seed.
  FaultCounts fault_counts{};
  uint64_t operation_count = 0;
  std::map<std::string, uint64_t> event_counts;
};

using WorkloadFactory = std::function<std::unique_ptr<Workload>(uint64_t seed)>;

// Calls `run_seed` from several threads. Logs only if there is a single seed.
CampaignResult run_campaign(const std::function<ScenarioResult(uint64_t seed)>& run_seed, uint64_t first_seed,
                            uint64_t seed_count, uint32_t thread_count);
// Runs each seed's workload with run_scenario.
CampaignResult run_campaign(const WorkloadFactory& create_workload, uint64_t first_seed, uint64_t seed_count,
                            uint32_t thread_count);

}  // namespace nsrebuild::lab
