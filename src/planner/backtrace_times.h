// Dates the backtraces that would take a name from a stored or journaled dentry.
#pragma once

#include <span>

#include "merge/names.h"
#include "merge/settings.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

// A backtrace is at most as new as the mtime of its object. This sets Contender::is_outdated.
// Against a peer's rename, it raises NameContest::stored_mtime to that mtime.
void mark_outdated_backtraces(std::span<merge::NameContest* const> contests, const merge::Settings& settings,
                              store::ObjectReader& reader);

}  // namespace nsrebuild::planner
