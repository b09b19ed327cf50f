#include "bluestore/table_checksum.h"

#include <xxhash.h>

#include "bluestore/checksum.h"
#include "bluestore/decoder.h"

namespace nsrebuild::bluestore {

TableChecksum decode_table_footer(std::string_view footer) {
  constexpr uint64_t kMagic = 0x88e241b785f4cff7;
  constexpr size_t kHandlesSize = 40;
  constexpr uint32_t kLastKnownVersion = 5;  // Later checksums depend on the block's offset.
  Decoder fields(footer, "the footer of a table");
  const auto type = fields.read_integer<uint8_t>();
  fields.read_bytes(kHandlesSize);
  const auto version = fields.read_integer<uint32_t>();
  fields.require(fields.read_integer<uint64_t>() == kMagic, "has a wrong magic number");
  if (version > kLastKnownVersion) throw_unknown_format("a table", "version", version);
  if (TableChecksum{type} != TableChecksum::kCrc32c && TableChecksum{type} != TableChecksum::kXxh3)
    throw_unknown_format("a table", "checksum type", type);
  return TableChecksum{type};
}

bool has_valid_checksum(std::string_view block, TableChecksum type) {
  constexpr uint32_t kLastByteFactor = 0x6b9083d9;
  if (block.size() <= sizeof(uint32_t)) return false;
  const std::string_view bytes = block.substr(0, block.size() - sizeof(uint32_t));
  const auto stored = Decoder(block.substr(bytes.size()), "a block").read_integer<uint32_t>();
  if (type == TableChecksum::kCrc32c) return stored == compute_masked_crc(bytes);
  const auto hash = static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size() - 1));
  return stored == (hash ^ static_cast<uint8_t>(bytes.back()) * kLastByteFactor);
}

bool starts_with_block(std::string_view bytes, TableChecksum type) {
  constexpr size_t kTrailerSize = 5;
  constexpr uint8_t kLastCompressionType = 7;
  constexpr size_t kMaxPartitionSize = 64 << 10;  // Ceph's default is 4 KiB.
  for (size_t size = kTrailerSize; size < std::min(bytes.size(), kMaxPartitionSize); ++size) {
    if (static_cast<uint8_t>(bytes[size - kTrailerSize]) <= kLastCompressionType &&
        has_valid_checksum(bytes.substr(0, size), type))
      return true;
  }
  return false;
}

}  // namespace nsrebuild::bluestore
