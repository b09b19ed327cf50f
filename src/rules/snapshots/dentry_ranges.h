// The dentries of one name must have disjoint snapshot ranges, or a snapshot would list the name twice.
#pragma once

#include <optional>
#include <vector>

#include "evidence/snap_ids.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

struct NewRange {
  SnapRange range;
  bool is_inferred = false;  // No dentry records the range.
};

struct NameRanges {
  std::vector<SnapRange> recorded;  // Of the snapshot dentries that an MDS wrote.
  std::vector<NewRange> copies;     // Of the snapshot dentries that the plan creates.
  std::optional<NewRange> head;
};

struct DisjointRanges {
  std::vector<std::vector<SnapRange>> copies;  // What remains of each of NameRanges::copies.
  SnapId head_first = 0;
};

// Recorded ranges stay. A copy yields to them and to a recorded head, an inferred copy also to the other
// copies, and an inferred head to all. Between equals, the range that ends first wins.
DisjointRanges separate_ranges(const NameRanges& ranges);

}  // namespace nsrebuild::rules
