// Finds an unfinished repair whose StatePointer is lost, also under an earlier filesystem id or in a pool
// that nsrebuild has not created.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Does nothing unless the pointer is absent, and no job of `selected_counter` explains the MDS interlock.
// Returns whether the pointer now exists.
bool restore_state_pointer(const Backend& backend, const store::FilesystemInfo& filesystem,
                           const std::optional<JobCounter>& selected_counter);

}  // namespace nsrebuild::job
