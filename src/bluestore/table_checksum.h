// The checksums of the blocks of RocksDB's tables. Debian's RocksDB computes CRC-32C in software, which took
// a third of a scan, so the reader verifies the blocks itself.
#pragma once

#include <cstdint>
#include <string_view>

namespace nsrebuild::bluestore {

constexpr size_t kTableFooterSize = 53;

enum class TableChecksum : uint8_t { kCrc32c = 1, kXxh3 = 4 };

// Throws for any other checksum or format of a table.
TableChecksum decode_table_footer(std::string_view footer);
// `block` includes its trailer: the compression type and the checksum.
bool has_valid_checksum(std::string_view block, TableChecksum type);
// Whether a proper prefix of `bytes` is a small block with a valid checksum. It is slow.
bool starts_with_block(std::string_view bytes, TableChecksum type);

}  // namespace nsrebuild::bluestore
