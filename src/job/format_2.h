// Decodes the records whose layout in format 2 differs from today's.
#pragma once

#include <string_view>

#include "job/recovery_job.h"

namespace nsrebuild::job::format_2 {

JobParameters decode_parameters(std::string_view bytes);
std::string encode_parameters(const JobParameters& parameters);
plan::PlanSummary decode_plan_summary(std::string_view bytes);

}  // namespace nsrebuild::job::format_2
