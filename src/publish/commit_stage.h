// The stages that commit the planned directories, deepest first: see publish/commit_table.h.
#pragma once

#include <optional>
#include <string>

#include "job/control.h"
#include "publish/selection.h"

namespace nsrebuild::publish {

// The inode of each planned directory, under get_commit_key.
constexpr std::string_view kCommitOrderDataset = "commit_order";

struct Publication {
  uint64_t directory_count = 0;  // At or below the requested path.
  uint64_t ancestor_count = 0;   // Above it.
};

void register_commit_task(engine::TaskRegistry& registry, const engine::JobLocation& location);

// Commits the directories of `subtree`, or all. Their objects must be written.
Publication commit_directories(engine::StageRunner& runner, const std::vector<job::CommitBand>& bands,
                               const std::optional<Subtree>& subtree, const std::string& stage_suffix);

}  // namespace nsrebuild::publish
