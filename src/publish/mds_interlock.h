// Keeps MDS daemons from starting between a mount's first write and the end of the repair. An MDS would
// replay its older journal over the mount's writes, and its inode table lists the mount's inodes as free.
//
// The interlock is a key of rank 0's session map that is not a client's name. An MDS loads that map before
// its journal, logs the key and marks the rank damaged. A later job plans its removal with the sessions, but
// removes it only after it has reset the journals, and its `undo` restores the key before them.
#pragma once

#include "job/filesystem_writer.h"
#include "plan/plan.h"

namespace nsrebuild::publish {

bool has_mds_interlock(const job::RecoveryJob& job);
// Whether `change` is the part of a planned change that removes the interlock of an earlier job.
bool removes_mds_interlock(const plan::ObjectChange& change);

// Both are idempotent.
void set_mds_interlock(const job::FilesystemWriter& writer);
// Empties the session map, whose planned change publishers have skipped.
void clear_mds_interlock(const job::FilesystemWriter& writer);

}  // namespace nsrebuild::publish
