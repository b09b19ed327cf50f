#include "bluestore/wal_partition.h"

#include <algorithm>
#include <bit>
#include <climits>

#include "bluestore/decoder.h"
#include "bluestore/pg_state.h"

namespace nsrebuild::bluestore {
namespace {

// Finer groups make windows cheaper, but smaller chunks compress less.
constexpr int kMinPositionBitCount = 5;
constexpr int kMaxPositionBitCount = CHAR_BIT;
constexpr uint64_t kLimitBytesPerGroup = 512 << 10;

}  // namespace

WalPartitioner::WalPartitioner(std::vector<store::PoolId> pools, uint64_t memory_limit_bytes)
    : pools_(std::move(pools)),
      position_bit_count_(std::clamp<int>(std::bit_width(memory_limit_bytes / kLimitBytesPerGroup) - 1,
                                          kMinPositionBitCount, kMaxPositionBitCount)) {}

KeyClass WalPartitioner::classify_key(const ColumnFamily& family, std::string_view key) const {
  KeyClass result{family.key_space};
  size_t pool_offset = family.get_key_prefix_size();
  if (family.key_space == kNoKeySpace) {
    if (key.size() < pool_offset || key[1] != '\0') return {};
    result.key_space = key[0];
  }
  switch (result.key_space) {
    case kOnodeKeySpace:
      pool_offset += sizeof(PgId::shard);
      break;
    case kPerPgOmapKeySpace:
    case kPerPoolOmapKeySpace:
      break;
    case kGlobalOmapKeySpace:
    case kPgMetadataKeySpace:
    case kCollectionKeySpace:
      return {result.key_space, kCommonGroup};
    default:
      return {};
  }
  const size_t position_offset = pool_offset + sizeof(store::PoolId);
  if (key.size() <= position_offset) return {};
  auto pool = Decoder(key.substr(pool_offset), "a key").read_big_endian<store::PoolId>();
  if (result.key_space == kOnodeKeySpace) pool ^= INT64_MIN;
  const auto found = std::ranges::find(pools_, pool);
  if (found == pools_.end()) return {};
  if (result.key_space == kPerPoolOmapKeySpace) return {result.key_space, kCommonGroup};
  const GroupId pool_number = found - pools_.begin() + 1;
  result.group = (pool_number << CHAR_BIT | static_cast<uint8_t>(key[position_offset])) >>
                 (CHAR_BIT - position_bit_count_);
  result.position_offset = position_offset;
  return result;
}

std::optional<std::string> WalPartitioner::find_group_end(const KeyClass& key_class,
                                                          std::string_view key) const {
  if (key_class.position_offset == 0) return std::nullopt;
  const uint8_t last_byte = key[key_class.position_offset] | UINT8_MAX >> position_bit_count_;
  if (last_byte == UINT8_MAX) return std::nullopt;
  return std::string(key.substr(0, key_class.position_offset)) + static_cast<char>(last_byte + 1);
}

}  // namespace nsrebuild::bluestore
