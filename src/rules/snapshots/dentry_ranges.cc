#include "rules/snapshots/dentry_ranges.h"

#include <set>

namespace nsrebuild::rules {
namespace {

std::vector<SnapRange> subtract_ranges(SnapRange range, const std::set<SnapRange>& taken) {
  std::vector<SnapRange> remaining;
  for (const SnapRange other : taken) {
    if (other.last < range.first || other.first > range.last) continue;
    if (other.first > range.first) remaining.push_back({range.first, other.first - 1});
    range.first = other.last + 1;
  }
  if (range.first <= range.last) remaining.push_back(range);
  return remaining;
}

}  // namespace

DisjointRanges separate_ranges(const NameRanges& ranges) {
  DisjointRanges result{.copies = std::vector<std::vector<SnapRange>>(ranges.copies.size()),
                        .head_first = ranges.head ? ranges.head->range.first : 0};
  std::set<SnapRange> taken;
  const auto take_ranges = [&](const std::vector<SnapRange>& added) {
    taken.insert(added.begin(), added.end());
    for (const SnapRange range : added) result.head_first = std::max(result.head_first, range.last + 1);
  };
  take_ranges(ranges.recorded);
  if (ranges.head && !ranges.head->is_inferred) taken.insert(SnapRange{result.head_first});

  std::vector<size_t> order(ranges.copies.size());
  absl::c_iota(order, 0);
  const auto get_priority = [&](size_t index) {
    return std::pair(ranges.copies[index].is_inferred, ranges.copies[index].range.last);
  };
  absl::c_stable_sort(order,
                      [&](size_t left, size_t right) { return get_priority(left) < get_priority(right); });
  for (const size_t index : order) {
    result.copies[index] = subtract_ranges(ranges.copies[index].range, taken);
    take_ranges(result.copies[index]);
  }
  return result;
}

}  // namespace nsrebuild::rules
