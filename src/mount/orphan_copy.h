// Each orphan directory has a copy in a second object. If an orphan were lost, the next job would take an
// older state of its inode from a journal, and give the file its former permissions.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::mount {

// The orphan directories of a job, and their copies.
std::vector<store::ObjectId> list_orphan_objects(const engine::JobLocation& location);

// Call it after `entries` were written to `orphan_directory`.
void copy_orphans(const job::FilesystemWriter& writer, const store::ObjectId& orphan_directory,
                  const std::map<std::string, std::string>& entries);

// Restores each absent or corrupt orphan that has a valid copy. If there is one, the job becomes stale.
void restore_orphans(store::ObjectStore& store, const engine::JobLocation& location);

}  // namespace nsrebuild::mount
