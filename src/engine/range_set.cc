#include "engine/range_set.h"

#include <algorithm>

namespace nsrebuild::engine {

std::vector<KeyRange> split_range(KeyRange range, uint64_t part_count) {
  std::vector<KeyRange> parts;
  const uint64_t last_offset = (range.last - range.first) / part_count;
  while (range.last - range.first > last_offset) {
    parts.push_back({range.first, range.first + last_offset});
    range.first += last_offset + 1;
  }
  parts.push_back(range);
  return parts;
}

bool RangeSet::contains_range(KeyRange range) const {
  return range.first <= range.last && std::any_of(ranges_.begin(), ranges_.end(), [&](KeyRange member) {
           return member.first <= range.first && range.last <= member.last;
         });
}

void RangeSet::add_range(KeyRange range) {
  remove_range(range);
  auto next = std::find_if(ranges_.begin(), ranges_.end(),
                           [&](KeyRange member) { return member.first > range.last; });
  if (next != ranges_.end() && next->first - 1 == range.last) {
    range.last = next->last;
    next = ranges_.erase(next);
  }
  if (next != ranges_.begin() && std::prev(next)->last + 1 == range.first) {
    std::prev(next)->last = range.last;
  } else {
    ranges_.insert(next, range);
  }
}

void RangeSet::remove_range(KeyRange range) {
  decltype(ranges_) remaining;
  for (const KeyRange member : ranges_) {
    if (!do_ranges_overlap(member, range)) {
      remaining.push_back(member);
      continue;
    }
    if (member.first < range.first) remaining.push_back({member.first, range.first - 1});
    if (member.last > range.last) remaining.push_back({range.last + 1, member.last});
  }
  ranges_ = std::move(remaining);
}

}  // namespace nsrebuild::engine
