// The inputs from which injected damage is computed.
#pragma once

#include <cstdint>

#include "base/serialize.h"

namespace nsrebuild::lab {

// The default value is no damage.
struct DamageParameters {
  uint64_t seed = 1;
  uint64_t lost_dirfrag_count = 0;
  uint64_t corrupt_dirfrag_count = 0;  // Alternately the fnode, and a quarter of the dentries.
  // Files whose rename reached only some of: the source dirfrag, the destination dirfrag, the backtrace and a
  // journal. That leaves stale backtraces, duplicate primaries and orphans. At most a third of the files.
  uint64_t rename_count = 0;
  uint64_t tied_rename_count = 0;  // Of rename_count: the old and the new location have the same version.
  uint64_t collision_count = 0;    // Of rename_count: the new name is that of another file.
  uint64_t directory_rename_count = 0;
  uint64_t cycle_count = 0;
  uint32_t destroyed_journal_count = 0;  // Overwritten with random bytes; the first with its header.
  bool loses_metadata_pool = false;
  NSREBUILD_FIELDS(seed, lost_dirfrag_count, corrupt_dirfrag_count, rename_count, tied_rename_count,
                   collision_count, directory_rename_count, cycle_count, destroyed_journal_count,
                   loses_metadata_pool)
};

}  // namespace nsrebuild::lab
