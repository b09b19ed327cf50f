// Compares one lost inode with the job and the log, and applies one change. No intermediate state gives more
// access than the prior or the planned one.
#pragma once

#include "restore/lost_inode.h"

namespace nsrebuild::restore {

// Reads the owner, group, mode and ACLs.
Attributes read_attributes(const store::MdsInode& inode, const store::InodeStatus& status);

// Sets the fields of `lost` that come from the MDS. It must have its records.
void inspect_inode(LostInode& lost, const store::MdsClient& client);

// Applies `lost.change`, whole or what remains of it. Returns why not, if the inode has changed or is
// deleted.
std::optional<Reason> apply_change(const LostInode& lost, const store::MdsClient& client);

// Gives a new inode `planned`, instead of any ACL that it has inherited.
void initialize_inode(const store::MdsInode& inode, const store::InodeStatus& status,
                      const Attributes& planned);

// Calls `change_entries`, and then sets the directory's mtime back, but not below `min_mtime_ns`. Calls for
// one directory exclude each other.
void change_directory(const store::MdsInode& directory, int64_t min_mtime_ns,
                      const std::function<void()>& change_entries);

}  // namespace nsrebuild::restore
