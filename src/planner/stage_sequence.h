// Runs the planner's stages with their shared parameters, and sums their results.
#pragma once

#include "engine/job.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// Returns 0 if `name` is absent.
uint64_t get_count(const std::map<std::string, uint64_t>& counts, std::string_view name);

class StageSequence {
 public:
  // A sequence that runs concurrently. Destroying it before join_branch cancels it.
  struct Branch {
    std::unique_ptr<engine::StageResult> totals;
    std::unique_ptr<engine::Branch> thread;
  };

  StageSequence(engine::Coordinator& coordinator, StageParameters parameters)
      : coordinator_(coordinator), parameters_(std::move(parameters)) {}

  engine::Coordinator& get_coordinator() { return coordinator_; }
  // A change applies to the later stages of this sequence, and to the branches that it starts later.
  StageParameters& get_parameters() { return parameters_; }

  // A stage whose inputs are empty has no task, and costs nothing.
  engine::StageResult run_stage(engine::StageSpec spec);

  Branch start_branch(std::function<void(StageSequence&)> body);
  Branch start_stage(engine::StageSpec spec);
  // Shuffles what the inputs of `spec` have so far.
  Branch start_merges(engine::StageSpec spec);
  // Makes the datasets of `branch` visible, and adds its results.
  void join_branch(Branch branch);

  const engine::StageResult& get_totals() const { return totals_; }
  uint64_t get_counter(std::string_view name) const { return get_count(totals_.counters, name); }
  uint64_t get_record_count(std::string_view dataset) const {
    return get_count(totals_.record_counts, dataset);
  }

 private:
  void add_result(const engine::StageResult& result);

  engine::Coordinator& coordinator_;
  StageParameters parameters_;
  engine::StageResult totals_;
};

}  // namespace nsrebuild::planner
