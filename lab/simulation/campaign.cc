#include "lab/simulation/campaign.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "lab/generator/work_units.h"

namespace nsrebuild::lab {

CampaignResult run_campaign(const std::function<ScenarioResult(uint64_t seed)>& run_seed, uint64_t first_seed,
                            uint64_t seed_count, uint32_t thread_count) {
  const auto log_level = spdlog::get_level();
  if (seed_count > 1) spdlog::set_level(spdlog::level::off);
  CampaignResult campaign;
  std::mutex mutex;
  run_shard({.thread_count = thread_count}, seed_count, [&](uint64_t index) {
    const uint64_t seed = first_seed + index;
    const ScenarioResult result = run_seed(seed);
    const std::lock_guard lock(mutex);
    if (!result.violations.empty()) campaign.violations[seed] = result.violations;
    for (size_t fault = 0; fault < result.fault_counts.size(); ++fault) {
      campaign.fault_counts[fault] += result.fault_counts[fault];
    }
    campaign.operation_count += result.operation_count;
    for (const auto& [name, count] : result.event_counts) campaign.event_counts[name] += count;
  });
  spdlog::set_level(log_level);
  return campaign;
}

CampaignResult run_campaign(const WorkloadFactory& create_workload, uint64_t first_seed, uint64_t seed_count,
                            uint32_t thread_count) {
  return run_campaign([&](uint64_t seed) { return run_scenario(*create_workload(seed), seed); }, first_seed,
                      seed_count, thread_count);
}

}  // namespace nsrebuild::lab
