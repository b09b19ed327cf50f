// The publish phase:
//   1. Read the whole plan and audit log, so that a missing or corrupt record stops publication.
//   2. Write the objects of the planned directories in place, former primary dentries first. The mount
//      hides them.
//   3. Commit the directories, deepest first. The mount then shows them.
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
};

// Publishes all planned directories, or those that must be published to lift the fence on `subtree_path`.
// Requires a committed plan. Calls `check_first_write` once the plan has proved readable.
Publication publish_directories(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                const std::optional<std::string>& subtree_path,
                                const job::WriteCheck& check_first_write);

}  // namespace nsrebuild::publish
