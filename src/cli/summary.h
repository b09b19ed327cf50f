// The summary of a committed plan.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::cli {

// One screen that begins with the verdict, and then the tables of `--details`.
std::string format_summary(const job::RecoveryJob& job, bool shows_details = false);
// Whether the plan has found no damage and nothing is written yet, so that the job can be abandoned.
bool can_mds_replay(const job::RecoveryJob& job);
// Empty if every copy of the objects that the plan changes has been compared.
std::string format_unread_replicas(const job::RecoveryJob& job);
nlohmann::ordered_json make_summary_json(const plan::PlanSummary& summary);
// The summaries of the jobs that `job` has replaced and whose published writes stay.
nlohmann::ordered_json make_replaced_plans_json(const job::RecoveryJob& job);

}  // namespace nsrebuild::cli
