// Walks by joins, one level per stage, for a job whose irregular rows are too many for every agent to hold.
//
// That is the case if the metadata pool is lost: no directory has a hint, and a lookup would read a block for
// each row. The joins move only the rows, and end once few walks remain. Lookups finish those. The plan is
// the same with and without joins.
#pragma once

#include <functional>

#include "engine/stage.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// By directory: asks for the parent of each irregular row.
void request_ancestors(engine::TaskContext& context);
// By ancestor: sends its row to each key range that has asked for it, and passes the requests to its parent.
void gather_ancestors(engine::TaskContext& context);

class AncestorJoins {
 public:
  // It runs a stage with the current `parameters`.
  using StageFunction = std::function<engine::StageResult(engine::StageSpec)>;

  // `irregular_row_count` is the number of those that resolve_inodes has written. With
  // Settings::ignores_filters, the joins run at any number.
  AncestorJoins(const engine::DatasetReader& reader, uint64_t irregular_row_count,
                StageParameters& parameters, StageFunction run_stage);

  void run_require_parents();
  // Runs `stage`, whose Ancestry starts at the rows that `starts` selects, after the joins that it needs.
  void run_walks(engine::StageSpec stage, JoinRound::Starts starts);

 private:
  // Runs `stage` on `input`, and then on its own requests while they are many. Returns the last requests.
  std::string run_rounds(engine::StageSpec stage, const std::string& name, std::string input);

  const uint64_t irregular_row_count_;
  const bool uses_joins_;
  const uint32_t range_bits_;
  StageParameters& parameters_;
  StageFunction run_stage_;
};

}  // namespace nsrebuild::planner
