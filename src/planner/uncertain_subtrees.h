// Finds the subtrees that the damaged journals covered: all that no complete journal claims. The salvaged
// subtree maps and the export pins only tell the damaged ranks apart. See journal/summary-and-report.md.
#pragma once

#include "planner/journal_traces.h"
#include "rules/placement.h"

namespace nsrebuild::planner {

// Returns a kSubtreeUncertain for the root of each. cut_cycles must have run.
std::vector<rules::FindingGroup> list_uncertain_subtrees(engine::DatasetReader& reader,
                                                         const std::vector<plan::DamagedJournal>& journals,
                                                         int64_t first_data_pool);

}  // namespace nsrebuild::planner
