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
};

using WorkloadFactory = std::function<std::unique_ptr<Workload>(uint64_t seed)>;

// Calls `create_workload` from several threads. Logs only if there is a single seed.
CampaignResult run_campaign(const WorkloadFactory& create_workload, uint64_t first_seed, uint64_t seed_count,
                            uint32_t thread_count);

}  // namespace nsrebuild::lab
