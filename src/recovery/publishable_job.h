// The preconditions of `nsrebuild publish`.
#pragma once

#include "recovery/recovery.h"

namespace nsrebuild::recovery {

// Returns the job whose plan `request` publishes. Throws Error(kRefused) if there is no committed plan, the
// job has ended or is stale, or request.subtree_path is not in the repaired tree.
job::RecoveryJob open_job_for_publication(const job::Backend& backend, const job::JobSelector& selector,
                                          const Request& request);

}  // namespace nsrebuild::recovery
