// An MDS purges a file's data when any of its primary dentries is unlinked. So publication and undo remove
// the former primary dentries in one pass, and store the new ones in the next. See
// journal/half-written-moves.md.
#pragma once

#include <string>

#include "plan/plan.h"

namespace nsrebuild::publish {

// The side of a change that a write replaces: `prior` for publication, and `planned` for undo.
using Side = std::optional<std::string> plan::ValueChange::*;

// Whether `value` has a primary head dentry on `side`, and none of the same inode on the other side.
bool is_former_primary(std::string_view omap_key, const plan::ValueChange& value, Side side);

// Returns what the first pass leaves under the key of a former primary dentry: the other side of `value` if
// that is a remote dentry of the same inode, and otherwise nothing. The move log has no copy of such a link.
std::optional<std::string> get_value_between_passes(std::string_view omap_key, const plan::ValueChange& value,
                                                    Side side);

enum class RemovalKind : uint8_t {
  kNone,      // The second pass writes the change, which has no former primary dentry.
  kWhole,     // It inserts no primary dentry and writes no backtrace, so the first pass writes all of it.
  kSeparate,  // The first pass only removes the former primary dentries, with an additional write.
};

// `part` may be any part of a change. A publication writes each dirfrag it can in the first pass, which is
// all that can proceed while a dead OSD is not yet marked down.
RemovalKind classify_removal(const plan::ObjectChange& part, Side side);

// Lowers the entry count in the fnode `header` for the primary dentry `value`, so that a later job does not
// report a missing entry. A corrupt header stays unchanged.
void subtract_entry(std::string& header, std::string_view value);
// Gives the fnode `header` the version of `prior_header`. The planned one would tell a later job that a
// client has removed the names that an undo removes. A corrupt `header` stays unchanged.
void restore_fnode_version(std::string& header, std::string_view prior_header);
// Whether `header` and `other_header` are fnodes that differ at most in their entry counts and versions.
bool are_equal_except_removals(std::string_view header, std::string_view other_header);

}  // namespace nsrebuild::publish
