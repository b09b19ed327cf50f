// A replaced job whose writes stayed may have written only some objects of a directory. Until a later job has
// published that directory, its old view is the one that the replaced job's plan gives.
#pragma once

#include "mount/plan.h"

namespace nsrebuild::mount {

using Plans = std::vector<std::shared_ptr<Plan>>;

// Whether no MDS is known to have run on the objects of `job`. A job can be stale although that holds, for
// example after the MDS map was recreated. Its plan then still gives the old view.
bool describes_stored_objects(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem);

// Returns the partly published plans that still describe the stored objects, newest first.
Plans load_replaced_plans(const job::Backend& backend, const job::JobCounter& counter,
                          const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::mount
