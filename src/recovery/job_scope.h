// The pools and ranks that a job covers. The MDS map is only one source for them: `ceph fs new` recreates it
// with one data pool and one rank.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Returns settings in which only the fields about the filesystem's name, pools and ranks are set.
merge::Settings query_job_scope(const job::Backend& backend, const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::recovery
