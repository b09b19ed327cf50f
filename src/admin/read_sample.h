// Times the reads that a scan through librados makes, on a few objects.
#pragma once

#include "admin/preflight.h"

namespace nsrebuild::admin {

struct ReadSample {
  uint64_t object_count = 0;
  double seconds = 0;
};

// Lists a part of `pg` with about `object_count` objects, and reads its dirfrags and backtraces. `index`
// selects the part. Opening the connection to the OSD is not timed.
ReadSample read_sample(const job::Backend& backend, const PoolReport& pool, const store::PgPlacement& pg,
                       uint64_t object_count, uint32_t index);

}  // namespace nsrebuild::admin
