// Each orphan directory has a copy in a second object. If an orphan were lost, the next job would take an
// older state of its inode from a journal, and give the file its former permissions.
#pragma once

#include "cephfs/dirfrag.h"
#include "job/filesystem_writer.h"

namespace nsrebuild::mount {

// An orphan is an encoded dentry and then its checksum. Those of earlier mounts have no checksum.
std::string encode_orphan(cephfs::Dentry dentry);
// Returns the dentry without the checksum, or std::nullopt if `value` is corrupt.
std::optional<cephfs::Dentry> try_decode_orphan(std::string_view value);

// The orphan directories of a job, and their copies.
std::vector<store::ObjectId> list_orphan_objects(const engine::JobLocation& location);

// Call it after `entries` were written to `orphan_directory`.
void copy_orphans(const job::FilesystemWriter& writer, const store::ObjectId& orphan_directory,
                  const std::map<std::string, std::string>& entries);

// Makes the job stale if an orphan is absent or corrupt, and restores each one that has a valid copy.
void restore_orphans(store::ObjectStore& store, const engine::JobLocation& location);

}  // namespace nsrebuild::mount
