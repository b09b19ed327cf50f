// The summary of a committed plan.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::cli {

std::string format_summary(const job::RecoveryJob& job);
nlohmann::ordered_json make_summary_json(const planner::PlanSummary& summary);

}  // namespace nsrebuild::cli
