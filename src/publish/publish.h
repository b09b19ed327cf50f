// The publish phase:
//   1. Read the whole plan and audit log, so that a missing or corrupt record stops publication.
//   2. Write the objects of the planned directories in place, former primary dentries first. The mount
//      hides them.
//   3. Switch the mount's view, and commit the directories, deepest first.
//   4. Beside the commits, write the ancestors' statistics. The mount does not hide those.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "job/staleness.h"

namespace nsrebuild::publish {

void register_tasks(engine::TaskRegistry& registry, const std::shared_ptr<job::StalenessCheck>& fence);

// The datasets to seal with the plan.
std::vector<std::string> list_sealed_datasets();

struct Publication {
  uint64_t directory_count = 0;  // At or below the requested path.
  uint64_t ancestor_count = 0;   // Above it.
  // Null, or the branch that writes the statistics. Join it before Phase::kPublishing ends.
  std::unique_ptr<engine::Branch> statistics_branch;
};

// Publishes all planned directories, or those that must be published to lift the fence on `subtree_path`.
// Requires a committed plan. Calls `check_first_write` once the plan has proved readable.
Publication publish_directories(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                const std::optional<std::string>& subtree_path,
                                const job::WriteCheck& check_first_write);

// For Phase::kReopening. Runs what remains of the write stages of the whole tree, whose
// kWrittenVersionsDataset then is visible to `coordinator`. Returns whether that has every planned object.
bool complete_planned_writes(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::publish
