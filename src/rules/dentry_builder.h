// Applies entry changes to decoded dentries. Fields that a change does not concern keep their bytes.
#pragma once

#include <optional>

#include "cephfs/dirfrag.h"
#include "evidence/settings.h"
#include "rules/entry_change.h"

namespace nsrebuild::rules {

// `source` is the decoded change.source, if there is one. The result has the old_inodes and the snap realm
// that keep the inode's snapshots as they were.
cephfs::Dentry build_primary_dentry(const PutPrimary& change, std::optional<cephfs::Dentry> source,
                                    const Settings& settings);
cephfs::Dentry build_remote_dentry(const PutRemote& change, cephfs::Dentry source);
cephfs::Dentry build_snapshot_dentry(const SnapshotCopy& copy, std::optional<cephfs::Dentry> source,
                                     const Settings& settings);

// Raises the encoding of `dentry` if it has no field for `alternate_name`.
void set_alternate_name(std::string alternate_name, cephfs::Dentry& dentry);
void apply_ownership(const evidence::Ownership& ownership, cephfs::Inode& inode);
// Only the head is evidence for an inferred owner, so the snapshots up to `last_snap_id` keep the former one.
void apply_inferred_ownership(const evidence::Ownership& ownership, SnapId last_snap_id,
                              cephfs::Dentry& dentry);
void apply_statistics(const UpdateStatistics& change, cephfs::Dentry& dentry);

// Sets the counts from `usage`, and raises the recursive time to its ctime_ceiling.
void set_statistics(const evidence::Usage& usage, cephfs::FragStat& fragstat, cephfs::NestStat& rstat);

// Gives the snapshots in `range` an old_inode of their own, with the attributes of the first one, and returns
// it.
cephfs::Inode& separate_old_inode(SnapRange range, cephfs::Dentry& dentry);

}  // namespace nsrebuild::rules
