// Decodes the records of format 1 whose fields have changed since. Later fields keep their default values.
#pragma once

#include <string_view>

#include "job/recovery_job.h"

namespace nsrebuild::job::format_1 {

JobParameters decode_parameters(std::string_view bytes);
std::string encode_parameters(const JobParameters& parameters);
plan::PlanSummary decode_plan_summary(std::string_view bytes);

}  // namespace nsrebuild::job::format_1
