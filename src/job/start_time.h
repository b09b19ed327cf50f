// A time between the filesystem's failure and its reopening.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// When the job's first stage began, on its coordinator's clock. nullopt if none has, or the record is
// corrupt.
inline std::optional<int64_t> read_start_time_ns(const RecoveryJob& job) {
  const std::vector<engine::StageStatus> stages = job.get_engine_job().get_status().progress.stages;
  if (stages.empty() || stages.front().start_time_us == 0) return std::nullopt;
  return static_cast<int64_t>(stages.front().start_time_us) * 1000;
}

}  // namespace nsrebuild::job
