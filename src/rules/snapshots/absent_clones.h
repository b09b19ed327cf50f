// Applies the rule of absent_objects.h to the objects that only snapshots read.
#pragma once

#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

// Returns the snapshots, by the location at which they show the file, that read an absent object of a PG that
// lost objects, or a whiteout that has no clone for them. The objects of a live head are left to its own
// check.
std::map<EntryLocation, SnapIds> find_absent_clones(const SnapshotContext& context,
                                                    const Resolution& resolution,
                                                    const SnapshotFileSizes& extents,
                                                    const Placement& placement);

}  // namespace nsrebuild::rules
