// Dates the backtraces that would take a name from a stored or journaled dentry.
#pragma once

#include <span>

#include "merge/names.h"
#include "merge/settings.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

// Sets Contender::is_outdated. A backtrace is at most as new as the mtime of its object.
void mark_outdated_backtraces(std::span<merge::NameContest* const> contests, const merge::Settings& settings,
                              store::ObjectReader& reader);

}  // namespace nsrebuild::planner
