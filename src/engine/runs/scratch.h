// The scratch pool holds runs that are read only before the job's first seal, and so can always be
// recomputed. journal/scratch-pool.md has the design.
#pragma once

#include "engine/failure.h"

namespace nsrebuild::engine {

// As a revoked or corrupt run, it stands for all runs in a scratch pool. The job then writes no more of them.
constexpr RunId kAllScratchRuns = UINT64_MAX;

// Returns the result of `access`. If that `uses_scratch_pool`, a lasting error, as from a deleted, full or
// forbidden pool, counts as the loss of that pool.
template <class Access>
auto guard_scratch_access(bool uses_scratch_pool, const Access& access) {
  try {
    return access();
  } catch (const store::StoreError& error) {
    const FailureKind kind = classify_exception(error).kind;
    if (!uses_scratch_pool || kind == FailureKind::kTransient || kind == FailureKind::kBlocklisted) throw;
    throw CorruptRunError(fmt::format("the scratch pool is unusable ({})", error.what()), kAllScratchRuns);
  }
}

}  // namespace nsrebuild::engine
