// One seeded run of a job: draws the processes and the faults, and restarts what crashes until the job ends.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/simulation/network.h"

namespace nsrebuild::lab {

// A job, its store and its invariants. The methods that take a SimulatedNode run in that node's process.
class Workload {
 public:
  virtual ~Workload() = default;
  virtual store::ObjectStore& get_store() = 0;
  virtual void run_command(SimulatedNode& node, const engine::WorkerOptions& options) = 0;
  // Returns at once if there is no job yet.
  virtual void run_agent(SimulatedNode& node, const engine::WorkerOptions& options) = 0;
  virtual bool is_sealed() = 0;
  virtual bool is_finished() = 0;
  // Called once the job has finished, before frozen processes and late writes are released.
  virtual void check_result() = 0;
  // Called once every process has ended.
  virtual void check_final_state() = 0;

  void report_violation(std::string violation) { violations_.push_back(std::move(violation)); }
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  std::vector<std::string> violations_;
};

struct ScenarioResult {
  std::vector<std::string> violations;
  FaultCounts fault_counts{};
  uint64_t operation_count = 0;
  uint64_t schedule_digest = 0;
  std::map<std::string, uint64_t> event_counts;  // What the seed covered, by name.
};

// Seed 0 has one process, ample memory and no faults.
ScenarioResult run_scenario(Workload& workload, uint64_t seed);

}  // namespace nsrebuild::lab
