// The agent: serves the newest job and the verifications of a filesystem, and waits while there are none.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Returns after options.should_stop, which must be set. Throws Error(kRefused) if the filesystem is unknown.
void serve_jobs(const job::Backend& backend, const job::JobSelector& selector,
                const engine::WorkerOptions& options);

}  // namespace nsrebuild::recovery
