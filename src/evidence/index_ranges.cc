#include "evidence/index_ranges.h"

#include <algorithm>
#include <bit>

namespace nsrebuild::evidence {

void append_indexes(IndexRanges& ranges, uint64_t first, uint64_t count) {
  if (ranges.empty() || ranges.back().first + ranges.back().second != first) ranges.emplace_back(first, 0);
  ranges.back().second += count;
}

bool contains_index(const IndexRanges& ranges, uint64_t index) {
  const auto range = std::ranges::partition_point(
      ranges, [&](const auto& other) { return other.first + other.second <= index; });
  return range != ranges.end() && range->first <= index;
}

uint64_t count_indexes_below(const IndexRanges& ranges, uint64_t end_index) {
  uint64_t total = 0;
  for (const auto& [first, count] : ranges)
    total += first < end_index ? std::min(count, end_index - first) : 0;
  return total;
}

IndexRanges IndexBitmap::list_ranges() const {
  IndexRanges ranges;
  for (const auto& [word_index, word] : words_) {
    for (uint64_t bits = word; bits != 0; bits &= bits - 1)
      append_indexes(ranges, word_index * kWordBits + std::countr_zero(bits));
  }
  return ranges;
}

}  // namespace nsrebuild::evidence
