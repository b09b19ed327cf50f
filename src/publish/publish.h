// The publish phase:
//   1. Read the whole plan and audit log, so that a missing or corrupt record stops publication. That pass
//      also stores the move log and the record of the log reset.
//   2. Write the objects in place, in any order. The mount hides those of the planned directories.
//   3. Commit the directories, deepest first. The mount then shows them.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "job/filesystem_writer.h"
#include "job/staleness.h"
#include "publish/commit_stage.h"

namespace nsrebuild::publish {

void register_tasks(engine::TaskRegistry& registry,
                    const std::shared_ptr<job::StalenessCheck>& staleness_check);

// The datasets to seal with the plan.
std::vector<std::string> list_sealed_datasets();

// Publishes all planned directories, or those that must be published to lift the fence on `subtree_path`.
// Requires a committed plan. Calls `check_first_write` after step 1.
Publication publish_directories(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                const std::optional<std::string>& subtree_path,
                                const job::WriteCheck& check_first_write);

// Writes the ancestors' statistics, if publish_directories has left them to Phase::kReopening.
void write_deferred_statistics(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::publish
