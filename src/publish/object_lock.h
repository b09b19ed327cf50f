// Hands a planned object over from the publisher to the writing mount.
#pragma once

#include <span>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::publish {

// Makes publishers skip `object`, without applying its change.
void store_object_lock(const job::RecoveryJob& job, const store::ObjectId& object);

// Returns, for each change, whether a mount has locked its object.
std::vector<bool> read_object_locks(store::ObjectReader& store, const engine::JobLocation& location,
                                    std::span<const plan::ObjectChange* const> changes);

}  // namespace nsrebuild::publish
