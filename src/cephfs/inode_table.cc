#include "cephfs/inode_table.h"

#include <algorithm>

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

// Saturates at UINT64_MAX.
InodeNumber get_end(const InodeRange& range) {
  return range.start + std::min(range.length, UINT64_MAX - range.start);
}

// Returns the first of the sorted `ranges` that ends after `inode`.
auto find_range(auto& ranges, InodeNumber inode) {
  return std::partition_point(ranges.begin(), ranges.end(),
                              [&](const InodeRange& range) { return get_end(range) <= inode; });
}

}  // namespace

namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, InodeTable> table) {
  codec(table.version);
  codec.transcode_envelope({"inode table", 2, 2}, table,
                           [&](Codec& fields, uint8_t /*version*/) { fields(table.free_ranges); });
  InodeNumber previous_end = 0;
  for (const InodeRange& range : table.free_ranges) {
    codec.require(range.start >= previous_end && range.start + range.length > range.start,
                  "has an empty, overflowing, overlapping or unsorted range");
    previous_end = get_end(range);
  }
}

}  // namespace wire

bool InodeTable::is_free(InodeNumber inode) const {
  const auto range = find_range(free_ranges, inode);
  return range != free_ranges.end() && range->start <= inode;
}

void InodeTable::mark_used(InodeRange range) {
  const InodeNumber end = get_end(range);
  const auto first = find_range(free_ranges, range.start);
  auto last = first;
  while (last != free_ranges.end() && last->start < end) ++last;
  if (range.length == 0 || first == last) return;
  const InodeNumber free_start = first->start;
  const InodeNumber free_end = get_end(*std::prev(last));
  auto position = free_ranges.erase(first, last);
  if (end < free_end) position = free_ranges.insert(position, {end, free_end - end});
  if (free_start < range.start) free_ranges.insert(position, {free_start, range.start - free_start});
}

InodeTable make_inode_table(Rank rank) { return {.free_ranges = {get_rank_inode_range(rank)}}; }

InodeTable decode_inode_table(std::string_view bytes) {
  return wire::decode_prefix<InodeTable>(bytes, "inode table");
}

std::string encode_inode_table(const InodeTable& table) { return wire::encode(table); }

}  // namespace nsrebuild::cephfs
