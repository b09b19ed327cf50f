// Runs a verification as a short-lived job of its own, in the filesystem's state pool.
#pragma once

#include "job/recovery_job.h"
#include "verify/verify.h"

namespace nsrebuild::recovery {

// Creates the state pool if it is absent, and deletes the job afterwards. A new verification of a filesystem
// ends an unfinished one. Throws Error(kRefused) if an MDS holds a rank before or during the check, or if an
// object of the filesystem changes or a job that has written makes progress during it.
verify::Report verify_filesystem(const job::Backend& backend, const job::JobSelector& selector,
                                 const engine::WorkerOptions& options,
                                 const scan::ScanOptions& scan_options = {},
                                 const std::function<void(const engine::JobStatus&)>& on_progress = {});

// Ends the current verification, if there is one, and deletes its state.
void delete_verification(const job::Backend& backend, const job::JobCounter& counter);

// Runs the tasks of the current verification, if there is one, until it ends or options.should_stop.
void serve_verification(const job::Backend& backend, const job::JobCounter& counter,
                        const engine::WorkerOptions& options);

}  // namespace nsrebuild::recovery
