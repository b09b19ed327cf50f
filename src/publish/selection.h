// Selects the planned directories of a subtree.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <string>

#include "engine/task.h"
#include "planner/plan.h"

namespace nsrebuild::publish {

// Returns those of `inodes` that have a PlannedDirectory in `planned_directories`, and lie within
// `subtree_path` if that is set.
absl::flat_hash_set<cephfs::InodeNumber> select_planned_directories(
    engine::Table& planned_directories, std::span<const cephfs::InodeNumber> inodes,
    const std::optional<std::string>& subtree_path);

}  // namespace nsrebuild::publish
