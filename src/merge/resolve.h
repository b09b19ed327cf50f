// Applies every rule that needs only one inode's evidence.
#pragma once

#include "merge/inode_evidence.h"
#include "merge/resolution.h"
#include "merge/settings.h"

namespace nsrebuild::merge {

// list_needed_stats(evidence) must have returned nothing.
Resolution resolve_inode(const InodeEvidence& evidence, const Settings& settings);

// Whether the inode is a file with one correct dentry and a matching backtrace. Nearly all inodes are, and
// later stages do not hear of them.
bool is_intact_file(const Resolution& resolution);

// Reconstructs the resolution of an intact file from its dentry. `claims` lacks the backtraces' claims.
Resolution resolve_intact_file(InodeNumber inode, const StoredPrimary& dentry, const Settings& settings);

}  // namespace nsrebuild::merge
