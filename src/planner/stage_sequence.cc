#include "planner/stage_sequence.h"

namespace nsrebuild::planner {

uint64_t get_count(const std::map<std::string, uint64_t>& counts, std::string_view name) {
  const auto found = counts.find(std::string(name));
  return found == counts.end() ? 0 : found->second;
}

engine::StageResult StageSequence::run_stage(engine::StageSpec spec) {
  spec.parameters = serialize(parameters_);
  engine::StageResult result = coordinator_.run_stage(spec);
  add_result(result);
  return result;
}

StageSequence::Branch StageSequence::start_branch(std::function<void(StageSequence&)> body) {
  Branch branch{std::make_unique<engine::StageResult>()};
  branch.thread = coordinator_.start_branch([body = std::move(body), parameters = parameters_,
                                             totals = branch.totals.get()](engine::Coordinator& own) {
    StageSequence sequence(own, parameters);
    body(sequence);
    *totals = sequence.totals_;
  });
  return branch;
}

StageSequence::Branch StageSequence::start_stage(engine::StageSpec spec) {
  return start_branch([spec = std::move(spec)](StageSequence& branch) { branch.run_stage(spec); });
}

StageSequence::Branch StageSequence::start_merges(engine::StageSpec spec) {
  return start_branch(
      [spec = std::move(spec)](StageSequence& branch) { branch.coordinator_.merge_inputs(spec); });
}

void StageSequence::join_branch(Branch branch) {
  branch.thread->join();
  add_result(*branch.totals);
}

void StageSequence::add_result(const engine::StageResult& result) {
  for (const auto& [name, count] : result.counters) totals_.counters[name] += count;
  for (const auto& [name, count] : result.record_counts) totals_.record_counts[name] += count;
  for (const auto& [name, value] : result.maxima)
    totals_.maxima[name] = std::max(totals_.maxima[name], value);
}

}  // namespace nsrebuild::planner
