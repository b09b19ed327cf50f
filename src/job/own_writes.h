// Tells the writes of a job and its mounts from those of other programs, by an object's mtime alone.
//
// librados sets the mtime of each write to the current time. A publisher keeps the mtime instead, and every
// other write of nsrebuild has a fixed value in the digits below a millisecond.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// The engine value that holds the scan::PoolBaseline from before the job's first write.
constexpr std::string_view kScanBaselineValue = "scan_baseline";

// Returns the current time, in the form that has_own_mtime recognizes.
uint64_t make_own_mtime_ns(engine::Runtime& runtime);
bool has_own_mtime(uint64_t mtime_ns);

// Whether a publisher made the last write to the object of `change`, which now has `mtime_ns`.
bool has_published_mtime(const plan::ObjectChange& change, uint64_t mtime_ns, store::PoolId metadata_pool);

}  // namespace nsrebuild::job
