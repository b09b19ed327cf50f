#include "engine/worker/allocator.h"

#include <gperftools/malloc_extension_c.h>

#pragma weak MallocExtension_SetNumericProperty

namespace nsrebuild::engine {

void fit_allocator_to_limit(uint64_t memory_limit_bytes) {
  // From here on, the quarter that the tasks do not get holds the program, tcmalloc's 32 MiB of thread caches
  // and its free pages. Releasing those costs page faults: see journal/bug-rebuilt-directory-memory.md.
  constexpr uint64_t kMinLimitForDefaults = 512 << 20;
  if (memory_limit_bytes >= kMinLimitForDefaults || &MallocExtension_SetNumericProperty == nullptr) return;
  MallocExtension_SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", memory_limit_bytes / 16);
  MallocExtension_SetNumericProperty("tcmalloc.aggressive_memory_decommit", 1);
}

}  // namespace nsrebuild::engine
