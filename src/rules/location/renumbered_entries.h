// The rule that divides the entries of a reused directory number among the directories that had it.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "rules/location/name_records.h"

namespace nsrebuild::rules {

// Returns the encoded backtrace of the entry's inode in `pool`, or an empty string.
using BacktraceReader = absl::FunctionRef<std::string(int64_t pool)>;

// Returns the new number of the directory that `entry` belongs to, or 0 if that directory keeps its number.
// `renumberings` are those of entry.claim.parent, by ascending index. `last` is that of the entry's dentry.
InodeNumber find_new_parent(const Candidate& entry, cephfs::SnapId last,
                            std::span<const Renumbering> renumberings, const Settings& settings,
                            BacktraceReader read_backtrace);

}  // namespace nsrebuild::rules
