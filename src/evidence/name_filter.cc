#include "evidence/name_filter.h"

#include "base/jenkins_hash.h"

namespace nsrebuild::evidence {
namespace {

constexpr size_t kBitsPerName = 10;
constexpr int kProbeCount = 5;

// Calls visit(byte_index, mask) for each bit of `hash`. The multiplication mixes in the bits that the names
// of one fragment share.
template <class Visitor>
void visit_bits(uint32_t hash, size_t byte_count, Visitor visit) {
  uint64_t state = hash;
  for (int probe = 0; probe < kProbeCount; ++probe) {
    state = (state + 1) * 0x9e3779b97f4a7c15;
    const uint64_t bit = (state >> 32) * byte_count * 8 >> 32;
    visit(bit / 8, 1U << bit % 8);
  }
}

}  // namespace

uint32_t NameFilter::hash_name(std::string_view name) { return hash_rjenkins(name); }

bool NameFilter::may_contain(std::string_view name) const {
  if (bits.empty()) return true;
  bool is_match = true;
  visit_bits(hash_name(name), bits.size(), [&](size_t index, unsigned mask) {
    is_match &= (static_cast<uint8_t>(bits[index]) & mask) != 0;
  });
  return is_match;
}

NameFilter make_name_filter(std::span<const uint32_t> hashes) {
  NameFilter filter{std::string(hashes.size() * kBitsPerName / 8 + 1, '\0')};
  for (const uint32_t hash : hashes) {
    visit_bits(hash, filter.bits.size(), [&](size_t index, unsigned mask) {
      filter.bits[index] = static_cast<char>(static_cast<uint8_t>(filter.bits[index]) | mask);
    });
  }
  return filter;
}

}  // namespace nsrebuild::evidence
