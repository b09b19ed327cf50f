// Dates the backtraces that would take a name from another contender.
#pragma once

#include <optional>
#include <span>

#include "merge/names.h"
#include "merge/settings.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

struct StoredLeaf {
  store::ObjectId object;
  uint64_t fnode_version = 0;
};

struct LeafContest {
  merge::NameContest* contest = nullptr;
  std::optional<StoredLeaf> leaf;  // Absent if the leaf of the name has no readable fnode.
};

// A backtrace is at most as new as the mtime of its object. This sets Contender::is_outdated.
// Against a peer's rename, it raises NameContest::stored_mtime to that mtime.
void mark_outdated_backtraces(std::span<const LeafContest> contests, const merge::Settings& settings,
                              store::ObjectReader& reader);

}  // namespace nsrebuild::planner
