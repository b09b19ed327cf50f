#include "lab/simulation/campaign.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

namespace nsrebuild::lab {

CampaignResult run_campaign(const WorkloadFactory& create_workload, uint64_t first_seed, uint64_t seed_count,
                            uint32_t thread_count) {
  const auto log_level = spdlog::get_level();
  if (seed_count > 1) spdlog::set_level(spdlog::level::off);
  CampaignResult campaign;
  std::mutex mutex;
  std::atomic<uint64_t> next_seed = first_seed;
  const auto run_seeds = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      const ScenarioResult result = run_scenario(*create_workload(seed), seed);
      const std::lock_guard lock(mutex);
      if (!result.violations.empty()) campaign.violations[seed] = result.violations;
      for (size_t fault = 0; fault < result.fault_counts.size(); ++fault)
        campaign.fault_counts[fault] += result.fault_counts[fault];
      campaign.operation_count += result.operation_count;
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  spdlog::set_level(log_level);
  return campaign;
}

}  // namespace nsrebuild::lab
