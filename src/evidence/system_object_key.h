// The dataset key of a table, or of an object of a journal or purge queue.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace nsrebuild::evidence {

inline uint64_t get_system_object_key(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

}  // namespace nsrebuild::evidence
