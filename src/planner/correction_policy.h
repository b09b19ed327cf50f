// A plan that its check has corrected is safe to publish, but shows a defect of the planner.
#pragma once

#include "engine/task.h"

namespace nsrebuild::planner {

// If this environment variable is set, such a plan is an error. The tests and nsrebuild-lab set it. It is off
// by default, since it would make a filesystem unrecoverable: see journal/plan-check.md.
constexpr char kRejectCorrectionsVariable[] = "NSREBUILD_REJECT_CORRECTIONS";

// Throws Error for the first `plan-corrected` in the audit log, if the variable is set.
void enforce_correction_policy(engine::DatasetReader& reader);

}  // namespace nsrebuild::planner
