#include "lab/simulation/campaign.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "lab/generator/work_units.h"

namespace nsrebuild::lab {

CampaignResult run_campaign(const WorkloadFactory& create_workload, uint64_t first_seed, uint64_t seed_count,
                            uint32_t thread_count) {
  const auto log_level = spdlog::get_level();
  if (seed_count > 1) spdlog::set_level(spdlog::level::off);
  CampaignResult campaign;
  std::mutex mutex;
  run_shard({.thread_count = thread_count}, seed_count, [&](uint64_t index) {
    const uint64_t seed = first_seed + index;
    const ScenarioResult result = run_scenario(*create_workload(seed), seed);
    const std::lock_guard lock(mutex);
    if (!result.violations.empty()) campaign.violations[seed] = result.violations;
    for (size_t fault = 0; fault < result.fault_counts.size(); ++fault) {
      campaign.fault_counts[fault] += result.fault_counts[fault];
    }
    campaign.operation_count += result.operation_count;
  });
  spdlog::set_level(log_level);
  return campaign;
}

}  // namespace nsrebuild::lab
