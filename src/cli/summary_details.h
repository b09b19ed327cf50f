// The tables that `--details` adds to the summary.
#pragma once

#include <string>

#include "plan/plan.h"

namespace nsrebuild::cli {

std::string format_summary_details(const plan::PlanSummary& summary);

}  // namespace nsrebuild::cli
