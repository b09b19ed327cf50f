// The JSON document that describes a job: see docs/commands.md.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "job/recovery_job.h"

namespace nsrebuild::cli {

std::string_view get_state_name(engine::RequestState state);

struct JobState {
  engine::JobStatus status;
  job::Control control;
};

// If `status` shows that the request has ended, `control` has the phase in which it ended.
JobState read_job_state(const job::RecoveryJob& job);

nlohmann::ordered_json make_job_json(const job::RecoveryJob& job);

}  // namespace nsrebuild::cli
