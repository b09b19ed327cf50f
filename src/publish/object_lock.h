// Hands a planned object over from the publisher to the writing mount.
#pragma once

#include <span>
#include <vector>

#include "publish/mount_lease.h"

namespace nsrebuild::publish {

// The mount must call this before it first writes to, creates or removes a dirfrag, a base inode object or a
// file's object 0, whether or not the object's directory is published. `parts` are the object's records in
// plan::kObjectChangesDataset; with none, this does nothing. It applies them if nobody has, and then
// stores a claim, which makes publishers skip the object. Idempotent. Call MountLease::record_client_writes
// first.
void lock_object(const MountLease& lease, std::span<const plan::ObjectChange> parts);

// Makes publishers skip `object`, without applying its change.
void store_object_lock(const job::RecoveryJob& job, const store::ObjectId& object);

// Returns, for each change, whether a mount has claimed its object.
std::vector<bool> read_object_claims(store::ObjectReader& store, const engine::JobLocation& location,
                                     std::span<const plan::ObjectChange* const> changes);

}  // namespace nsrebuild::publish
