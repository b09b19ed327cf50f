// Keys of the job's control object that tell other processes about the mount's changes. Each is written
// before its change.
#pragma once

#include "cephfs/types.h"
#include "job/recovery_job.h"

namespace nsrebuild::mount {

// A truncation removes the data objects of first.inode from first.index on.
void mark_removed_objects(const job::RecoveryJob& job, cephfs::ObjectId first);
bool is_marked_as_removed(store::ObjectReader& store, const store::ObjectId& control_object,
                          cephfs::ObjectId id);

void mark_directory_rename(const job::RecoveryJob& job);
bool has_directory_rename(const job::RecoveryJob& job);

// The owner or the mode of a directory changes.
void mark_directory_access_change(const job::RecoveryJob& job);
bool may_have_directory_access_change(const job::RecoveryJob& job);

}  // namespace nsrebuild::mount
