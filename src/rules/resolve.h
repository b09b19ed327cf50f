// Applies every rule that needs only one inode's evidence.
#pragma once

#include "rules/common_names.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// list_needed_stats(evidence) must have returned nothing.
Resolution resolve_inode(const InodeEvidence& evidence, const Settings& settings);

// Returns the layout that a directory has after the repair. Its pool is -1 if it has none.
evidence::CompactLayout get_directory_layout(const Resolution& resolution);

// Whether the inode is a file with one correct dentry, a matching backtrace, no snapshot dentry and no claim
// from another source. Nearly all inodes are, and later stages do not hear of them.
bool is_intact_file(const Resolution& resolution);

// Whether the inode is such a directory, and all of its claims agree. Unless it gets a LinkDecision or has a
// RealmRecord, its placement changes and reports nothing.
bool is_intact_directory(const Resolution& resolution);

// Reconstructs the resolution of an intact file. `evidence` needs only its dentry and its backtraces.
Resolution resolve_intact_file(const InodeEvidence& evidence, const Settings& settings);

}  // namespace nsrebuild::rules
