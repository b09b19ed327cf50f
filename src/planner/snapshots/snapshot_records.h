// The planner's intermediate datasets about snapshots. In a filesystem that never had one they are empty,
// apart from the realm records of damaged directories.
#pragma once

#include "plan/plan.h"
#include "rules/snapshots/snapshot_state.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::planner {

// Key: evidence::get_inode_key() of each directory whose DirectoryRow does not imply the record.
constexpr Dataset<rules::RealmRecord> kRealmRecordsDataset{"realm_records"};
// Key: evidence::get_inode_key() of the inode.
constexpr Dataset<rules::JournaledRemoval> kJournaledRemovalsDataset{"journaled_removals"};

struct DirectorySnapshot {
  cephfs::InodeNumber directory = 0;
  std::string name;
  bool may_be_removed = false;  // The directory's realm predates a removal of an unknown snapshot.
  NSREBUILD_FIELDS(directory, name, may_be_removed)
};
// Key: the id of each snapshot that a directory has or gets back.
constexpr Dataset<DirectorySnapshot> kDirectorySnapshotsDataset{"directory_snapshots"};

enum class SnapshotMark : uint8_t {
  kIncomplete,
  kUncertain,
  kUnlisted,  // A dentry or a realm shows that the id was used, and the snap table does not.
  kRenamed,   // A newer snapshot of its directory has its name.
  kRemoved,   // See rules::list_unfinished_removals.
  kSparse,    // See rules::SnapshotViews::sparse_snap_ids.
};
struct SnapshotMarkCount {
  SnapshotMark mark = SnapshotMark::kIncomplete;
  uint64_t inode_count = 0;  // The inodes that are lost in part, or inferred.
  NSREBUILD_FIELDS(mark, inode_count)
};
// Key: the snapshot id. The counts of one mark add up.
constexpr Dataset<SnapshotMarkCount> kSnapshotMarksDataset{"snapshot_marks"};

// The highest snapshot id in any evidence other than a head dentry's `first`.
constexpr std::string_view kConfirmedSnapIdMaximum = "confirmed_snap_id";

}  // namespace nsrebuild::planner
