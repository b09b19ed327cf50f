#include "job/own_writes.h"

#include "evidence/own_mtime.h"

namespace nsrebuild::job {

uint64_t make_own_mtime_ns(engine::Runtime& runtime) {
  const uint64_t now_ns = std::chrono::nanoseconds(runtime.get_wall_time()).count();
  return now_ns - now_ns % evidence::kNanosecondsPerMillisecond + evidence::kOwnMtimeRemainderNs;
}

bool has_own_mtime(uint64_t mtime_ns) { return evidence::has_own_mtime(mtime_ns); }

// A data object that is created over a whiteout keeps the whiteout's mtime, which no read returns.
bool has_published_mtime(const plan::ObjectChange& change, uint64_t mtime_ns, store::PoolId metadata_pool) {
  return mtime_ns == change.prior_mtime_ns || (!change.prior_version && change.object.pool != metadata_pool);
}

}  // namespace nsrebuild::job
