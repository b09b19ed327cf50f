// Runs the planner's stages with their common parameters.
#pragma once

#include "engine/stage.h"
#include "planner/stages.h"

namespace nsrebuild::planner {

struct Stage {
  std::string_view name;
  std::string_view progress_label;
  void (*function)(engine::TaskContext&);
  std::vector<std::string_view> inputs;  // None for a stage of one task.
  std::vector<std::string_view> side_inputs;
  std::vector<std::string_view> joined_inputs;
  uint32_t record_cost_us;
  bool has_bulk_input = false;
};

// Runs stages, and sums their results.
class StageSequence {
 public:
  StageSequence(engine::StageRunner& runner, const StageParameters& parameters)
      : runner_(runner), parameters_(parameters) {}

  // If `hosts` is not empty, the stage's input has the keys of their plan::HostOrder.
  engine::StageResult run_stage(const Stage& stage, const plan::PrimaryHosts& hosts = {});
  // Runs `stage` only if the earlier stages have written records to its first input.
  void run_stage_if_needed(const Stage& stage);
  // Runs `stage` in a branch while `body` runs. Neither sees the other's datasets.
  void run_stage_during(const Stage& stage, const std::function<void()>& body);
  // Starts to merge what the inputs of `stage` have so far, and to broadcast `side_inputs`.
  [[nodiscard]] std::unique_ptr<engine::Branch> prepare_inputs(const Stage& stage,
                                                               engine::DatasetNames side_inputs = {});

  const engine::StageResult& get_totals() const { return totals_; }
  uint64_t get_counter(std::string_view name) const { return get_count(totals_.counters, name); }
  uint64_t get_record_count(std::string_view dataset) const {
    return get_count(totals_.record_counts, dataset);
  }
  std::map<Finding, uint64_t> count_findings() const;

 private:
  engine::StageSpec make_spec(const Stage& stage) const;
  void add_result(const engine::StageResult& result);

  engine::StageRunner& runner_;
  const StageParameters& parameters_;
  engine::StageResult totals_;
};

}  // namespace nsrebuild::planner
