// Counter-based randomness: every value is a function of its inputs, so any host can compute any of them.
#pragma once

#include <cstdint>

namespace nsrebuild::lab {

// The finalizer of SplitMix64, which is a bijection.
inline uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline uint64_t derive_random(uint64_t state, uint64_t counter) {
  return mix_bits(state + (counter + 1) * 0x9e3779b97f4a7c15);
}

// Maps `random` to [0, 1).
inline double convert_to_fraction(uint64_t random) { return static_cast<double>(random >> 11) * 0x1p-53; }

// A bijection on [0, count), for count < 2^61 - 1. The multiplier is that prime.
inline uint64_t permute_index(uint64_t index, uint64_t count, uint64_t salt) {
  constexpr uint64_t kPrime = (uint64_t{1} << 61) - 1;
  return static_cast<uint64_t>((static_cast<__uint128_t>(index) * kPrime + salt) % count);
}

}  // namespace nsrebuild::lab
