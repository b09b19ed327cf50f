// Builds the move log of a job of an earlier format from its object changes. Format 1 has published without
// one.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::publish {

void register_move_log_tasks(engine::TaskRegistry& registry, const engine::JobLocation& location);

// Requires that `job` has begun to publish. Idempotent, and does nothing for a job of the current format.
// With `is_plan_damaged`, it logs what is readable, and a removed primary dentry may be its own target.
void write_missing_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                            const std::string& progress_label, bool is_plan_damaged = false);

}  // namespace nsrebuild::publish
