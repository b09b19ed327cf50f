#include "planner/stage_sequence.h"

#include <absl/algorithm/container.h>

#include "engine/job.h"

namespace nsrebuild::planner {

engine::StageSpec StageSequence::make_spec(const Stage& stage) const {
  engine::StageSpec spec{
      .name = std::string(stage.name),
      .function = std::string(stage.name),
      .progress_label = std::string(stage.progress_label),
      .parameters = serialize(parameters_),
      .inputs = std::vector<std::string>(stage.inputs.begin(), stage.inputs.end()),
      .side_inputs = std::vector<std::string>(stage.side_inputs.begin(), stage.side_inputs.end()),
      .joined_inputs = std::vector<std::string>(stage.joined_inputs.begin(), stage.joined_inputs.end()),
      .record_cost_us = stage.record_cost_us,
      .has_bulk_input = stage.has_bulk_input};
  if (stage.inputs.empty()) spec.tasks.push_back({.description = spec.name});
  if (absl::c_linear_search(spec.side_inputs, std::string_view(kDirectoryRowsDataset)) ||
      absl::c_linear_search(spec.joined_inputs, std::string_view(kDirectoryRowsDataset)))
    spec.side_inputs.emplace_back(kRevisedRowsDataset);
  return spec;
}

void StageSequence::add_result(const engine::StageResult& result) {
  for (const auto& [name, count] : result.counters) totals_.counters[name] += count;
  for (const auto& [name, count] : result.record_counts) totals_.record_counts[name] += count;
  for (const auto& [name, value] : result.maxima)
    totals_.maxima[name] = std::max(totals_.maxima[name], value);
}

engine::StageResult StageSequence::run_stage(const Stage& stage, const plan::PrimaryHosts& hosts) {
  engine::StageSpec spec = make_spec(stage);
  if (!hosts.is_empty())
    plan::HostOrder(hosts).assign_tasks(runner_, get_record_count(stage.inputs.front()), spec);
  engine::StageResult result = runner_.run_stage(spec);
  add_result(result);
  return result;
}

void StageSequence::run_stage_during(const Stage& stage, const std::function<void()>& body) {
  engine::StageResult result;
  const auto branch = runner_.start_branch(
      [&result, spec = make_spec(stage)](engine::Coordinator& runner) { result = runner.run_stage(spec); });
  body();
  branch->join();
  add_result(result);
}

std::unique_ptr<engine::Branch> StageSequence::prepare_inputs(const Stage& stage,
                                                              engine::DatasetNames side_inputs) {
  engine::StageSpec spec = make_spec(stage);
  spec.side_inputs = std::move(side_inputs);
  return runner_.start_branch(
      [spec = std::move(spec)](engine::Coordinator& runner) { runner.merge_inputs(spec); });
}

void StageSequence::run_stage_if_needed(const Stage& stage) {
  if (get_record_count(stage.inputs.front()) > 0) run_stage(stage);
}

std::map<Finding, uint64_t> StageSequence::count_findings() const {
  std::map<Finding, uint64_t> counts;
  for (const audit::FindingInfo& info : audit::list_findings()) {
    if (const uint64_t count = get_counter(get_finding_counter(info.finding))) counts[info.finding] = count;
  }
  return counts;
}

}  // namespace nsrebuild::planner
