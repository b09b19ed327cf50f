// Recreates the objects without which a job that still matters would count as deleted.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Raises an absent job counter to the newest job. If that job has lost its job object or its control object,
// and the MDS interlock shows an unfinished repair, it becomes abandoned, and its writes and its move log
// stay.
void restore_lost_job_objects(const job::Backend& backend, const job::JobCounter& counter,
                              const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::recovery
