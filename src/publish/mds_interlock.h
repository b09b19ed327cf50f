// Keeps MDS daemons from starting between a mount's first write and the end of the repair. An MDS would
// replay its older journal over the mount's writes, and its inode table lists the mount's inodes as free.
//
// The interlock is a key of rank 0's session map that is not a client's name. An MDS loads that map before
// its journal, logs the key and marks the rank damaged. A later job removes the key with the sessions.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::publish {

// Both are idempotent.
void set_mds_interlock(const job::FilesystemWriter& writer);
// Empties the session map, whose planned change publishers have skipped.
void clear_mds_interlock(const job::FilesystemWriter& writer);

}  // namespace nsrebuild::publish
