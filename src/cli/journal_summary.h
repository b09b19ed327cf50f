// What the damaged journals covered, and so which work to redo, as text and as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "plan/plan.h"

namespace nsrebuild::cli {

// Empty if no journal is damaged. `summary` has an assessment. Each list has at most `max_line_count` lines.
std::string format_work_to_redo(const plan::PlanSummary& summary, size_t max_line_count);
// The lost byte ranges of each journal.
std::string format_lost_journal_ranges(const plan::PlanSummary& summary);

nlohmann::ordered_json make_journals_json(const plan::PlanSummary& summary);
nlohmann::ordered_json make_subtrees_json(const plan::Assessment& assessment);

}  // namespace nsrebuild::cli
