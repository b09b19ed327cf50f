// The name of a dataset together with the type of its records, which the compiler checks at each reader and
// writer. A dataset whose payloads have an encoding of their own, or several types, has a plain name.
#pragma once

#include <string_view>

#include "base/serialize.h"

namespace nsrebuild {

// Each payload is one serialized Record.
template <class Record>
struct Dataset : std::string_view {
  constexpr explicit Dataset(std::string_view name) : std::string_view(name) {}
};

// The record of a dataset whose payloads are empty.
struct NoPayload {
  NSREBUILD_FIELDS()
};

}  // namespace nsrebuild
