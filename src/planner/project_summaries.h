// Sums the findings of a plan by top-level directory.
#pragma once

#include "engine/task.h"
#include "plan/plan.h"

namespace nsrebuild::planner {

// Combines the records of kProjectFindingsDataset in bounded memory. The project with the most findings is
// first.
std::vector<plan::ProjectSummary> summarize_projects(engine::DatasetReader& reader);

}  // namespace nsrebuild::planner
