// Decodes a job's stored parameters, also if the job is too corrupt to be opened.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Returns the leading format version of `bytes`, which holds `subject`.
uint64_t read_format_version(std::string_view bytes, uint32_t max_version, std::string_view subject);

JobParameters decode_parameters(std::string_view bytes);

// Returns the parameters of the newest job that has a job object, or nullopt if they are corrupt or no job
// has one.
std::optional<JobParameters> read_newest_parameters(const Backend& backend, const JobCounter& counter);

// Returns the options that select the planner's rules in `settings`, each after a space.
std::string format_planner_options(const evidence::Settings& settings);

}  // namespace nsrebuild::job
