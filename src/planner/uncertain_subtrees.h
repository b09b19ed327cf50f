// Finds the subtrees that the damaged journals covered: all that no complete journal claims. Only an export
// pin tells the damaged ranks apart. See journal/summary-and-report.md.
#pragma once

#include "planner/journal_traces.h"
#include "rules/placement.h"

namespace nsrebuild::planner {

// Returns a kSubtreeUncertain for the root of each, and completes the start_seconds of `journals`. The
// directory rows must be those that fill_lost_found reads.
std::vector<rules::FindingGroup> list_uncertain_subtrees(engine::Coordinator& runner,
                                                         std::vector<plan::DamagedJournal>& journals,
                                                         const evidence::Settings& settings);

}  // namespace nsrebuild::planner
