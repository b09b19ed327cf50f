// Decodes the records whose layout differs in an earlier format version. docs/job-state.md lists the
// versions.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// `version` is the leading format version of `bytes`, and is below the current one.
JobParameters decode_earlier_parameters(uint64_t version, std::string_view bytes);
plan::PlanSummary decode_earlier_plan_summary(uint64_t version, std::string_view bytes);

}  // namespace nsrebuild::job
