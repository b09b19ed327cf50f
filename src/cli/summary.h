// The summary of a committed plan, and the confirmation before it is published.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::cli {

std::string format_summary(const planner::PlanSummary& summary);
nlohmann::ordered_json make_summary_json(const planner::PlanSummary& summary);

// Asks on stderr and reads stdin. Throws Error(kPaused) unless the answer is yes.
void confirm_action(const std::string& question);

}  // namespace nsrebuild::cli
