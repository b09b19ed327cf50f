#include "store/placement.h"

#include <fmt/format.h>

#include <array>
#include <bit>

namespace nsrebuild::store {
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

uint32_t reverse_bits(uint32_t value) {
  value = ((value & 0x55555555) << 1) | ((value >> 1) & 0x55555555);
  value = ((value & 0x33333333) << 2) | ((value >> 2) & 0x33333333);
  value = ((value & 0x0f0f0f0f) << 4) | ((value >> 4) & 0x0f0f0f0f);
  return __builtin_bswap32(value);
}

uint32_t compute_position(std::string_view rados_namespace, std::string_view name) {
  if (rados_namespace.empty()) return reverse_bits(hash_rjenkins(name));
  return reverse_bits(hash_rjenkins(fmt::format("{}\x1f{}", rados_namespace, name)));
}

uint32_t compute_pg_index(uint32_t position, uint32_t pg_count) {
  const uint32_t mask = std::bit_ceil(pg_count) - 1;
  const uint32_t pg_index = reverse_bits(position) & mask;
  return pg_index < pg_count ? pg_index : pg_index & (mask >> 1);
}

HashRange compute_pg_range(uint32_t pg_index, uint32_t pg_count) {
  // While pg_count is not a power of two, a PG whose upper sibling does not exist yet covers both halves.
  const uint32_t slot_count = std::bit_ceil(pg_count);
  const bool is_unsplit = pg_index < slot_count / 2 && pg_index + slot_count / 2 >= pg_count;
  const uint64_t length = (uint64_t{1} << 32) / (is_unsplit ? slot_count / 2 : slot_count);
  const uint32_t first = reverse_bits(pg_index);
  return {first, static_cast<uint32_t>(first + length - 1)};
}

std::vector<uint32_t> list_pg_indices_by_position(uint32_t pg_count) {
  std::vector<uint32_t> pg_indices;
  for (uint64_t position = 0; position <= UINT32_MAX;) {
    pg_indices.push_back(compute_pg_index(position, pg_count));
    position = uint64_t{compute_pg_range(pg_indices.back(), pg_count).last} + 1;
  }
  return pg_indices;
}

std::string format_pg_id(PoolId pool, uint32_t pg_index) { return fmt::format("{}.{:x}", pool, pg_index); }

}  // namespace nsrebuild::store
