// A Bloom filter of the names in one dirfrag. It saves the planner the read of a name that is absent.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/serialize.h"

namespace nsrebuild::evidence {

struct NameFilter {
  // A larger dirfrag gets no filter. That bounds the size of its record, and one read serves all of its
  // names.
  static constexpr size_t kMaxNameCount = 512;

  std::string bits;  // If it is empty, every name matches.
  NSREBUILD_FIELDS(bits)

  static uint32_t hash_name(std::string_view name);
  // Returns true for each name that the filter was made of, and for about 1% of the others.
  bool may_contain(std::string_view name) const;
};

// `hashes` are results of NameFilter::hash_name.
NameFilter make_name_filter(std::span<const uint32_t> hashes);

}  // namespace nsrebuild::evidence
