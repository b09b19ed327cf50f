// Up to which version a stored dirfrag has every change.
//
// The MDS collects the changed dentries of a dirfrag under its lock, and encodes the fnode later, in another
// thread. Before a split it also stores the fnode without removing the unlinked keys. So a stored fnode
// proves nothing about the changes of the rank that wrote it: replay applies all of those.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Sets directory.committed_versions. directory.fragments must be set.
void find_committed_versions(const InodeEvidence& evidence, const Settings& settings,
                             DirectoryState& directory);

// Sets directory.unreplayed_versions. A rank's replay drops the changes of a dirfrag that it has exported
// since. This gives the version up to which the stored dirfrag alone has such changes. directory.fragments
// must be set.
void find_unreplayed_versions(const InodeEvidence& evidence, DirectoryState& directory);

// Returns 0 if the fnode of `fragment` is unreadable.
uint64_t get_committed_version(const DirectoryState& directory, const evidence::FragmentSummary& fragment);

}  // namespace nsrebuild::rules
