// Reads an object's data from BlueStore's main device, through its extent map.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace nsrebuild::bluestore {

struct DataSource {
  // Returns the value of the extent map's shard that starts at the logical `offset`.
  std::function<std::string(uint32_t offset)> read_shard;
  std::function<void(uint64_t offset, std::span<char> output)> read_blocks;
};

// Returns the CRC-32C of the first `size` bytes, in which holes are zeros. Throws store::StoreError for a
// blob that is compressed or has no CRC-32C, and for a block with a wrong one. That is no proof of damage:
// the OSD defers small writes, and reuses released blocks.
uint32_t compute_data_crc(std::string_view onode_value, uint64_t size, const DataSource& source);

}  // namespace nsrebuild::bluestore
