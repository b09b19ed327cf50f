// The partitions of the WAL's entries: by pool, range of positions, column family and key space.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bluestore/column_family.h"

namespace nsrebuild::bluestore {

// The partitions of one range of positions of one pool, which are kept or dropped together.
using GroupId = uint32_t;
// The group of the keys that have no position. It is never dropped.
constexpr GroupId kCommonGroup = 0;
// The group in the upper half, then the column family and the key space.
using PartitionId = uint64_t;

inline PartitionId make_partition_id(GroupId group, uint32_t family_id, char key_space) {
  return uint64_t{group} << 32 | family_id << 8 | static_cast<uint8_t>(key_space);
}

inline GroupId get_group(PartitionId id) { return id >> 32; }

// kCommonGroup, and `count` groups in cyclic order from `first` on.
struct KeptGroups {
  GroupId first = kCommonGroup;
  uint64_t count = UINT64_MAX;

  GroupId get_distance(GroupId group) const { return group - first; }
  bool contains_group(GroupId group) const { return group == kCommonGroup || get_distance(group) < count; }
};

struct KeyClass {
  char key_space = kNoKeySpace;
  std::optional<GroupId> group;  // Absent for other pools and key spaces.
  size_t position_offset = 0;    // In the stored key, or 0 in kCommonGroup.
};

class WalPartitioner {
 public:
  WalPartitioner(std::vector<store::PoolId> pools, uint64_t memory_limit_bytes);

  // `key` is as stored in `family`.
  KeyClass classify_key(const ColumnFamily& family, std::string_view key) const;
  // Returns the first key of the group after that of `key`, or nothing for the last group of a pool.
  std::optional<std::string> find_group_end(const KeyClass& key_class, std::string_view key) const;

 private:
  std::vector<store::PoolId> pools_;
  int position_bit_count_;  // A group is the keys of a pool whose positions share this many top bits.
};

}  // namespace nsrebuild::bluestore
