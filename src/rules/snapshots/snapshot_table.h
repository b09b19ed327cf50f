// Reconciles the snapshots in a directory's realm with the snap table and the OSD maps.
#pragma once

#include "evidence/inode_evidence.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Whether the snap table has `snapshot` as a snapshot of the directory.
bool is_listed_in_table(const InodeEvidence& evidence, const cephfs::SnapInfo& snapshot);

// Takes the removed snapshots out of a directory's resolution, and returns them.
std::vector<cephfs::SnapInfo> drop_removed_snapshots(const SnapshotHistory& history,
                                                     const InodeEvidence& evidence, Resolution& resolution);

// Gives the directory's snapshots the names that the table has recorded since, and makes their names
// distinct. Returns the ids of those that get a name which no record has.
SnapIds correct_snapshot_names(const SnapshotHistory& history, const InodeEvidence& evidence,
                               Resolution& resolution);

// Whether the directory has a snapshot that the snap table lists, or that is newer than an incomplete table.
// drop_removed_snapshots must have run.
bool has_current_snapshot(const SnapshotHistory& history, const InodeEvidence& evidence,
                          const Resolution& resolution);

// Sets resolution.directory.restored_snapshots to the table's snapshots that the directory's realm should
// have.
void restore_table_snapshots(const InodeEvidence& evidence, Resolution& resolution);

// The snapshots whose removal the directory's newest realm has, and an incomplete table may have lost.
SnapIds list_unfinished_removals(const SnapshotHistory& history, const InodeEvidence& evidence,
                                 const Resolution& resolution);

// The directory's snapshots whose creation is journaled, but whose id nothing records.
std::vector<cephfs::SnapInfo> list_unnumbered_snapshots(const SnapshotHistory& history,
                                                        const Resolution& resolution);

}  // namespace nsrebuild::rules
