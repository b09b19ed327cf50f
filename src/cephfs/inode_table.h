// A rank's table of free inode numbers (format_inode_table_object_name).
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cephfs/types.h"

namespace nsrebuild::cephfs {

struct InodeTable {
  uint64_t version = 1;
  std::vector<InodeRange> free_ranges;  // Ascending, disjoint and not empty; decoding rejects other ranges.
  Envelope envelope{2, 2};

  bool is_free(InodeNumber inode) const;
  // Removes the inode numbers in `range` from free_ranges, where present.
  void mark_used(InodeRange range);
  bool operator==(const InodeTable&) const = default;
};

// Returns a table in which the whole range of `rank` is free.
InodeTable make_inode_table(Rank rank);

InodeTable decode_inode_table(std::string_view bytes);
std::string encode_inode_table(const InodeTable& table);

}  // namespace nsrebuild::cephfs
