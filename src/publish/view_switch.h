// Switches the mount's view of several directories in one write, so that an inode that moves between them
// always has one name. Directories are committed in many writes, and a subtree may have only one end of a
// move.
//
// A switched directory shows its repaired view, which the mount reads from the plan. It refuses writes until
// it is committed.
#pragma once

#include <optional>
#include <string>

#include "engine/stage.h"
#include "job/recovery_job.h"
#include "publish/selection.h"

namespace nsrebuild::publish {

void register_view_switch_tasks(engine::TaskRegistry& registry);

// Switches the planned directories of `subtree`, their ancestors, and the other ends of their moves,
// transitively. Switches every directory if those are too many for one write, or without a `subtree`. Call it
// before the first commit. Idempotent.
void switch_views(engine::StageRunner& runner, const job::RecoveryJob& job,
                  const std::optional<Subtree>& subtree, const std::string& stage_suffix,
                  const std::string& progress_phase);

// Reads the current state. True is final.
bool is_view_switched(const job::RecoveryJob& job, cephfs::InodeNumber directory);

}  // namespace nsrebuild::publish
