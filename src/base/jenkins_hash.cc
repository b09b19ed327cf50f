#include "base/jenkins_hash.h"

#include <array>
#include <bit>

namespace nsrebuild {
namespace {

using HashState = std::array<uint32_t, 3>;

void mix_state(HashState& state) {
  auto& [a, b, c] = state;
  constexpr std::array<std::array<int, 3>, 3> kShifts{{{13, 8, 13}, {12, 16, 5}, {3, 10, 15}}};
  for (const auto& shift : kShifts) {
    a = (a - b - c) ^ (c >> shift[0]);
    b = (b - c - a) ^ (a << shift[1]);
    c = (c - a - b) ^ (b >> shift[2]);
  }
}

}  // namespace

uint32_t hash_rjenkins(std::string_view text) {
  static_assert(std::endian::native == std::endian::little);
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  const auto length = static_cast<uint32_t>(text.size());
  HashState state{kGoldenRatio, kGoldenRatio, 0};
  while (true) {
    HashState block{};
    const size_t block_size = text.copy(reinterpret_cast<char*>(block.data()), sizeof(block));
    const bool is_last_block = block_size < sizeof(block);
    state[0] += block[0];
    state[1] += block[1];
    state[2] += is_last_block ? (block[2] << 8) + length : block[2];
    mix_state(state);
    if (is_last_block) return state[2];
    text.remove_prefix(block_size);
  }
}

}  // namespace nsrebuild
