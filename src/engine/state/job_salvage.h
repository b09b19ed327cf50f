// Makes a job whose object "job" has corrupt keys accept requests again.
#pragma once

#include <functional>

#include "engine/job.h"

namespace nsrebuild::engine {

// A value that salvage_job sets if it has dropped the log. Every dataset then reads as empty.
constexpr std::string_view kLostLogValue = "lost_log";

// Removes the corrupt values, rebuilds a corrupt version, parameters or control record and, if `checks_log`
// and an entry is corrupt, drops the log. Refuses a newer format. Does nothing to an intact or absent job.
// Otherwise it first calls `before_change`, which must ensure that no request continues the job's work.
void salvage_job(store::ObjectStore& store, const JobLocation& location, Runtime& runtime, bool checks_log,
                 const std::function<std::string()>& rebuild_parameters,
                 const std::function<void()>& before_change);

}  // namespace nsrebuild::engine
