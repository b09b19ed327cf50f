// What a plan loses or makes inaccessible, as text and as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "plan/plan.h"

namespace nsrebuild::cli {

std::string format_losses(const plan::PlanSummary& summary);
// Null for a plan of format 1, which has no such counts.
nlohmann::ordered_json make_losses_json(const plan::PlanSummary& summary);

}  // namespace nsrebuild::cli
