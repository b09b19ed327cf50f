// Refuses to plan while inodes use a data pool that the MDS map lacks.
#pragma once

#include "planner/planner.h"

namespace nsrebuild::planner {

// Such a pool may hold the newest backtraces, the sizes, and files that nothing else records. A scan of
// another filesystem's pool would take that filesystem's backtraces for those of the same inode numbers here.
void require_no_detached_pool(const engine::StageResult& resolved, const evidence::Settings& settings,
                              const PoolOwners& pool_owners);

}  // namespace nsrebuild::planner
