// Reports what one inode's snapshots have lost, and what is inferred in them.
#pragma once

#include "rules/snapshots/snapshot_entries.h"

namespace nsrebuild::rules {

// Adds to the findings and the snapshot ids of `views`. `dependent_ids` are the snapshots that read the
// attributes of the inode's primary dentry, or get a new snapshot dentry.
void report_snapshot_losses(const InodeSnapshots& inode, const SnapIds& dependent_ids, SnapshotViews& views);

}  // namespace nsrebuild::rules
