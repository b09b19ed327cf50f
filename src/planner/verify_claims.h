// Reads the objects behind the claims that contradict complete metadata: see merge/untrusted_backtraces.h.
#pragma once

#include "merge/inode_evidence.h"
#include "merge/settings.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

// For resolve_inodes: removes the untrusted claims that would move a directory, and sets has_ignored_claims.
void discard_untrusted_ancestor_claims(merge::InodeEvidence& evidence, const merge::Settings& settings,
                                       store::ObjectReader& reader);

}  // namespace nsrebuild::planner
