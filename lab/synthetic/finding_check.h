// Compares a plan's audit log with the damage that was injected. It stands in for the checker where the plan
// cannot be published.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "engine/task.h"
#include "lab/damage/history.h"
#include "plan/plan.h"

namespace nsrebuild::lab {

struct FindingCheck {
  // Of the injected damage, after the loss of evidence.
  uint64_t duplicate_primary_count = 0;
  uint64_t name_collision_count = 0;
  uint64_t cycle_count = 0;

  uint64_t compared_winner_count = 0;
  uint64_t mismatch_count = 0;
  std::vector<std::string> mismatches;  // The first few.
};

// The log must name exactly the injected duplicate primaries, name collisions and cycles, send nothing else
// to lost+found, and have the expected winner wherever it restores or moves a dentry. The plan must keep
// every file.
FindingCheck check_findings(const History& history, const plan::PlanSummary& summary,
                            engine::DatasetReader& datasets);

}  // namespace nsrebuild::lab
