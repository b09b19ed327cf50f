// A set of 64-bit keys, stored as disjoint inclusive ranges.
#pragma once

#include <vector>

#include "engine/task.h"

namespace nsrebuild::engine {

inline bool do_ranges_overlap(KeyRange left, KeyRange right) {
  return left.first <= right.last && right.first <= left.last;
}

// A double, because the full range has 2^64 keys.
inline double count_keys(KeyRange range) { return static_cast<double>(range.last - range.first) + 1; }

// Cuts `range` into at most `part_count` ranges of equal length.
std::vector<KeyRange> split_range(KeyRange range, uint64_t part_count);

class RangeSet {
 public:
  bool is_empty() const { return ranges_.empty(); }
  // Sorted, and never adjacent.
  const std::vector<KeyRange>& get_ranges() const { return ranges_; }
  bool contains_range(KeyRange range) const;
  void add_range(KeyRange range);
  void remove_range(KeyRange range);

 private:
  std::vector<KeyRange> ranges_;
};

}  // namespace nsrebuild::engine
