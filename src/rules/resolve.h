// Applies every rule that needs only one inode's evidence.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// list_needed_stats(evidence) must have returned nothing.
Resolution resolve_inode(const InodeEvidence& evidence, const Settings& settings);

// The layout of a directory after the repair. Its pool is -1 if it sets none.
evidence::CompactLayout get_directory_layout(const Resolution& resolution);

// Whether the inode is a file with one correct dentry, a matching backtrace and no claim from another
// source. Nearly all inodes are, and later stages do not hear of them.
bool is_intact_file(const Resolution& resolution);

// Reconstructs the resolution of an intact file. `evidence` needs only its dentry and its backtraces.
Resolution resolve_intact_file(const InodeEvidence& evidence, const Settings& settings);
// Likewise, without the claims of its backtraces.
Resolution resolve_stored_file(InodeNumber inode, evidence::StoredPrimary dentry, const Settings& settings);

}  // namespace nsrebuild::rules
