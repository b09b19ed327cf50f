// What a plan loses or makes inaccessible, as text and as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "plan/plan.h"

namespace nsrebuild::cli {

// The files that only root can open, and the directories that cause most of that.
std::string format_blocked_directories(const plan::PlanSummary& summary);
// A line for each other kind of loss that is certain.
std::string format_losses(const plan::PlanSummary& summary);
// A table for every kind.
std::string format_loss_details(const plan::PlanSummary& summary);
// Null for a plan of format 1, which has no such counts.
nlohmann::ordered_json make_losses_json(const plan::PlanSummary& summary);

}  // namespace nsrebuild::cli
