// Settings of the process's allocator.
#pragma once

#include <cstdint>

namespace nsrebuild::engine {

// Under a low limit, makes tcmalloc keep little freed memory. Does nothing if the program has another malloc.
void fit_allocator_to_limit(uint64_t memory_limit_bytes);

}  // namespace nsrebuild::engine
