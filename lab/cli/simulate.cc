#include <thread>

#include "lab/cli/commands.h"
#include "lab/cli/options.h"
#include "lab/simulation/campaign.h"
#include "lab/simulation/histogram_workload.h"
#include "lab/simulation/recovery_workload.h"

namespace nsrebuild::lab {
namespace {

constexpr size_t kMaxListedSeedCount = 20;

struct SimulateOptions {
  std::string workload = "recovery";
  std::string defect = "none";
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  uint32_t thread_count = std::thread::hardware_concurrency();
};

nlohmann::ordered_json describe_campaign(const CampaignResult& campaign, uint64_t seed_count) {
  auto faults = nlohmann::ordered_json::object();
  for (size_t fault = 0; fault < campaign.fault_counts.size(); ++fault) {
    faults[std::string(get_fault_name(static_cast<Fault>(fault)))] = campaign.fault_counts[fault];
  }
  auto violations = nlohmann::ordered_json::object();
  for (const auto& [seed, messages] : campaign.violations) {
    if (violations.size() < kMaxListedSeedCount) violations[std::to_string(seed)] = messages.front();
  }
  return {{"seeds", seed_count},
          {"store_operations", campaign.operation_count},
          {"faults", faults},
          {"failed_seeds", campaign.violations.size()},
          {"violations", violations}};
}

}  // namespace

void add_simulate_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("simulate", "Run seeded simulations of a job with faults, in memory");
  const auto options = std::make_shared<SimulateOptions>();
  command->add_option("--workload", options->workload, "A whole recovery, or a histogram on the engine alone")
      ->check(CLI::IsMember({"recovery", "histogram"}));
  command->add_option("--defect", options->defect, "Break a guarantee of the recovery workload on purpose")
      ->check(CLI::IsMember(kDefectNames));
  command->add_option("--first-seed", options->first_seed, "Seed 0 has no faults");
  command->add_option("--seeds", options->seed_count, "Number of consecutive seeds");
  command->add_option("--threads", options->thread_count, "Seeds that run in parallel")
      ->check(CLI::PositiveNumber);
  const auto output = std::make_shared<OutputOptions>(*command);
  command->callback([options, output] {
    WorkloadFactory factory = [](uint64_t) { return std::make_unique<HistogramWorkload>(); };
    if (options->workload == "recovery")
      factory = make_recovery_workload_factory(kDefectNames.at(options->defect));
    const CampaignResult campaign =
        run_campaign(factory, options->first_seed, options->seed_count, options->thread_count);
    output->print_result(describe_campaign(campaign, options->seed_count));
    if (!campaign.violations.empty())
      throw Error("the simulation found a violation", ExitCode::kInconsistent);
  });
}

}  // namespace nsrebuild::lab
