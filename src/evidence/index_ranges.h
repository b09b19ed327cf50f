// Sets of object indexes whose memory does not grow with each object of a large file.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

namespace nsrebuild::evidence {

// (first index, count), ascending. No two are adjacent.
using IndexRanges = std::vector<std::pair<uint64_t, uint64_t>>;

// `first` must exceed every index of `ranges`.
void append_indexes(IndexRanges& ranges, uint64_t first, uint64_t count = 1);
bool contains_index(const IndexRanges& ranges, uint64_t index);
uint64_t count_indexes_below(const IndexRanges& ranges, uint64_t end_index = UINT64_MAX);

// Collects indexes in any order, with one bit for each.
class IndexBitmap {
 public:
  void add_index(uint64_t index) { words_[index / kWordBits] |= uint64_t{1} << index % kWordBits; }
  IndexRanges list_ranges() const;

 private:
  static constexpr uint64_t kWordBits = 64;
  absl::btree_map<uint64_t, uint64_t> words_;
};

}  // namespace nsrebuild::evidence
