// What an inode's snapshots lack before its placement.
#pragma once

#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

std::vector<InodeNumber> list_realm_directories(const Resolution& resolution);

// Prepares `resolution` for place_inode. Marks each invalid `first`, and sends an inode that exists only in
// snapshots to lost+found if their dentries need it to have a primary dentry.
void require_snapshot_repairs(const SnapshotContext& context, Resolution& resolution);

// Returns the snapshots whose DataExtent plan_snapshot_views needs.
SnapIds list_needed_extents(const SnapshotContext& context, const Resolution& resolution,
                            const Placement& placement);

// Returns whether a snapshot has data beyond the recorded size of a file whose head has none. `resolution`
// then gets a finding, and must be placed again.
bool require_clone_sizes(const SnapshotFileSizes& extents, Resolution& resolution);

// Whether the removal of a file's hard link may be recorded in its directory, and lost on the file's rank.
bool may_have_lost_link_removal(const SnapshotHistory& history, const Resolution& resolution);

// Returns the snapshots that include an inode although its realm lacks them. A new realm starts at the oldest
// snapshot of its own inode, even if an older directory was moved below it. When the MDS next loads that
// directory, it discards the snapshot dentries and old_inodes of the earlier snapshots. A file lacks the
// snapshots of a link whose removal is lost, and its last unlink would purge it.
SnapIds list_snapshots_outside_realm(const SnapshotContext& context, const Resolution& resolution);

// Whether the repair changes a file's size, mtime or truncation, in the head or in a snapshot.
bool changes_data(const Resolution& resolution);

}  // namespace nsrebuild::rules
