// Splits a change that is larger than one write allows.
#pragma once

#include <vector>

#include "plan/plan.h"

namespace nsrebuild::plan {

// Returns at least one part: see ObjectChange::part_index.
std::vector<ObjectChange> split_into_parts(ObjectChange change);

}  // namespace nsrebuild::plan
