// The dataset key of an inode: a bijection that spreads inode numbers over the key space. It keeps the low
// bits, so inodes that were allocated together share blocks, which helps compression and lookups.
#pragma once

#include <cstdint>

namespace nsrebuild::evidence {

namespace inode_key_internal {
constexpr unsigned kLocalBits = 8;
constexpr uint64_t kLocalMask = (uint64_t{1} << kLocalBits) - 1;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kInverse = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverse == 1);

constexpr uint64_t multiply_high_bits(uint64_t value, uint64_t factor) {
  return (value & ~kLocalMask) * factor | (value & kLocalMask);
}
}  // namespace inode_key_internal

constexpr uint64_t get_inode_key(uint64_t inode) {
  return inode_key_internal::multiply_high_bits(inode, inode_key_internal::kMultiplier);
}

constexpr uint64_t get_key_inode(uint64_t key) {
  return inode_key_internal::multiply_high_bits(key, inode_key_internal::kInverse);
}

// The dataset key of the object `<inode>.<index>`. Different objects may share a key.
constexpr uint64_t get_object_key(uint64_t inode, uint64_t index) {
  return get_inode_key(inode) + index * 0xc2b2ae3d27d4eb4f;
}

}  // namespace nsrebuild::evidence
