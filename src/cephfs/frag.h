// Directory fragments: the partition of a directory's 24-bit name hash space.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "cephfs/types.h"

namespace nsrebuild::cephfs {

constexpr uint32_t kFragHashBits = 24;
constexpr uint32_t kFragHashMask = (1U << kFragHashBits) - 1;

// frag_t: the hashes whose low 24 bits start with a prefix of get_bits() bits. Frag{} is the whole directory.
// get_child and get_ancestor require is_valid().
struct Frag {
  uint32_t value = 0;  // bits << 24 | left-aligned prefix. Also the index in the dirfrag's object name.

  constexpr uint32_t get_bits() const { return value >> kFragHashBits; }
  constexpr uint32_t get_prefix() const { return value & kFragHashMask; }
  constexpr uint32_t get_mask() const {
    return kFragHashMask & ~(kFragHashMask >> std::min(get_bits(), kFragHashBits));
  }
  constexpr bool is_root() const { return value == 0; }
  constexpr bool is_valid() const { return get_bits() <= kFragHashBits && (get_prefix() & ~get_mask()) == 0; }
  constexpr bool contains(uint32_t hash) const { return (hash & get_mask()) == get_prefix(); }
  constexpr bool contains(Frag other) const {
    return other.get_bits() >= get_bits() && contains(other.get_prefix());
  }
  // Returns child `index` of the 2^split_bits children.
  constexpr Frag get_child(uint32_t index, uint32_t split_bits) const {
    const uint32_t bits = get_bits() + split_bits;
    return {bits << kFragHashBits | get_prefix() | index << (kFragHashBits - bits)};
  }
  // Returns the frag of `bits` <= get_bits() bits that contains this one.
  constexpr Frag get_ancestor(uint32_t bits) const {
    const Frag shape{bits << kFragHashBits};
    return {shape.value | (value & shape.get_mask())};
  }

  // Ceph's order: by prefix, then by bits. Disjoint frags are in hash order, and a frag precedes its
  // children.
  constexpr std::strong_ordering operator<=>(const Frag& other) const {
    return (get_prefix() << 8 | get_bits()) <=> (other.get_prefix() << 8 | other.get_bits());
  }
  bool operator==(const Frag&) const = default;
  NSREBUILD_FIELDS(value)
};

// dirfrag_t
struct DirfragId {
  InodeNumber inode = 0;
  Frag frag;

  auto operator<=>(const DirfragId&) const = default;
  NSREBUILD_FIELDS(inode, frag)
};

// A fragtree with more leaves is damage: at the default split size it describes 10 billion entries.
constexpr size_t kMaxLeafCount = size_t{1} << 20;

// fragtree_t
struct FragTree {
  std::map<Frag, int32_t> splits;  // Inner node to the number of bits that it is split by. Empty if unsplit.

  // Whether every split is reachable from the root and in range, with at most kMaxLeafCount leaves in total.
  bool is_valid() const;
  // Returns the leaves in hash order. This and find_leaf ignore splits that are unreachable or out of
  // range. With more than kMaxLeafCount leaves, it returns only the root.
  std::vector<Frag> get_leaves() const;
  Frag find_leaf(uint32_t hash) const;

  bool operator==(const FragTree&) const = default;
  NSREBUILD_FIELDS(splits)
};

// Returns a valid tree that has each of `leaves`, in any order, as a leaf. Hash ranges that they leave
// uncovered become as few additional leaves as possible. A frag that is invalid or that contains another is
// ignored.
FragTree make_frag_tree(std::vector<Frag> leaves);

constexpr uint8_t kLinuxDirHash = 1;
constexpr uint8_t kJenkinsDirHash = 2;  // The default.

// Whether `dir_hash` is 0 (an alias of kLinuxDirHash), kLinuxDirHash or kJenkinsDirHash.
constexpr bool is_valid_dir_hash(uint8_t dir_hash) { return dir_hash <= kJenkinsDirHash; }
// `name` excludes the snapshot suffix of the omap key. An invalid `dir_hash` hashes every name to 0xffffffff.
uint32_t hash_dentry_name(uint8_t dir_hash, std::string_view name);

}  // namespace nsrebuild::cephfs
