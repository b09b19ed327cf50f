// The rules of --infer-owners. No guess may give a user access to another user's files, so an inferred mode
// admits only the owner, and an unclear case stays root's. See journal/owner-inference.md.
#pragma once

#include <span>

#include "planner/ancestry.h"
#include "planner/subtree_reader.h"

namespace nsrebuild::planner {

// In each function, `chain` is the inode's parent and its ancestors.

// The hint of the audit log: `entry_owner`, or else the owner of the nearest ancestor below the root.
std::optional<evidence::Ownership> guess_likely_owner(uint8_t file_type,
                                                      std::optional<evidence::Ownership> entry_owner,
                                                      std::span<const Ancestor> chain);

// A non-directory with one name belongs to the only user who could reach it.
std::optional<evidence::Ownership> infer_file_owner(std::span<const Ancestor> chain);

// A directory belongs to the user who owns everything below it, or else to the only user who could reach it.
std::optional<evidence::Ownership> infer_directory_owner(InodeNumber directory,
                                                         std::span<const Ancestor> chain,
                                                         SubtreeReader& subtrees);

}  // namespace nsrebuild::planner
