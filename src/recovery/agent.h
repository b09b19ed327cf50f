// The agent: serves the newest job of a filesystem, and waits while there is none.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Returns after options.should_stop, which must be set. Throws Error(kRefused) if the filesystem is unknown.
void serve_jobs(const job::Backend& backend, const job::JobSelector& selector,
                const engine::WorkerOptions& options);

}  // namespace nsrebuild::recovery
