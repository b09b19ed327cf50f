// `simulate-long-scan` measures the job's state, the coordinator's memory and a takeover in a scan of many
// hours.
#include "lab/cli/commands.h"
#include "lab/cli/options.h"
#include "lab/simulation/long_scan.h"

namespace nsrebuild::lab {

void add_simulate_long_scan_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "simulate-long-scan",
      "Run one stage for hours of virtual time with faults, and measure the engine's state");
  const auto parameters = std::make_shared<LongScanParameters>();
  command->add_option("--seed", parameters->seed, "Seed of the schedule and the faults");
  command->add_option("--hosts", parameters->host_count, "Agents")->check(CLI::Range(2, 4096));
  command->add_option("--threads", parameters->thread_count, "Concurrent tasks of each agent")
      ->check(CLI::Range(1, 48));
  command->add_option("--minutes", parameters->minutes, "Duration without faults")
      ->check(CLI::Range(1, 10'000));
  command->add_option("--step-seconds", parameters->step_seconds, "Time between a task's checkpoints")
      ->check(CLI::Range(1, 20));
  const auto output = std::make_shared<OutputOptions>(*command);
  command->callback([parameters, output] {
    const LongScanResult result = simulate_long_scan(*parameters);
    output->print_result({{"seconds", result.seconds},
                          {"agent_fault_count", result.agent_fault_count},
                          {"commit_count", result.commit_count},
                          {"snapshot_count", result.snapshot_count},
                          {"max_job_object_bytes", result.max_job_object_bytes},
                          {"max_job_object_key_count", result.max_job_object_key_count},
                          {"max_run_object_count", result.max_run_object_count},
                          {"kill_seconds", result.kill_seconds},
                          {"coordinator_heap_bytes", result.coordinator_heap_bytes},
                          {"takeover_seconds", result.takeover_seconds},
                          {"replay_cpu_seconds", result.replay_cpu_seconds}});
    if (!result.is_correct) throw Error("the job's result is wrong", ExitCode::kInconsistent);
  });
}

}  // namespace nsrebuild::lab
