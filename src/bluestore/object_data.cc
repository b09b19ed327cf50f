#include "bluestore/object_data.h"

#include <array>
#include <map>
#include <vector>

#include "bluestore/block_buffer.h"
#include "bluestore/checksum.h"
#include "bluestore/decoder.h"
#include "bluestore/onode.h"

namespace nsrebuild::bluestore {
namespace {

constexpr uint8_t kExtentMapVersion = 2;
constexpr uint8_t kCrc32cType = 4;
constexpr uint8_t kMaxChunkOrder = 22;
constexpr uint64_t kMaxExtentLength = 16 << 20;

struct Blob {
  std::vector<std::pair<uint64_t, uint64_t>> device_ranges;  // Offsets and lengths, in the blob's order.
  bool is_readable = false;
  uint8_t chunk_order = 0;
  std::string_view checksums;
};

// The two lowest bits count the hexadecimal zeros at the end of the value.
uint64_t read_round_varint(Decoder& fields) {
  const uint64_t value = fields.read_varint();
  return value >> 2 << (4 * (value & 3));
}

// The lowest bits of the first word count the zeros at the end, and its highest one announces a varint.
uint64_t read_device_offset(Decoder& fields) {
  const auto word = fields.read_integer<uint32_t>();
  const int one_count = std::min(std::countr_one(word), 3);
  const int tag_bit_count = std::min(one_count + 1, 3);
  uint64_t value = (word & INT32_MAX) >> tag_bit_count;
  if (word > INT32_MAX) value |= fields.read_varint() << (31 - tag_bit_count);
  return value << (one_count == 3 ? 0 : 12 + 4 * one_count);
}

Blob read_blob(Decoder& fields) {
  constexpr uint64_t kCompressed = 2;
  constexpr uint64_t kHasChecksums = 4;
  constexpr uint64_t kHasUnusedMap = 8;
  constexpr uint64_t kShared = 16;
  Blob blob;
  for (uint64_t count = fields.read_varint(); count > 0; --count) {
    const uint64_t offset = read_device_offset(fields);
    blob.device_ranges.emplace_back(offset, read_round_varint(fields));
  }
  const uint64_t flags = fields.read_varint();
  if (flags >= 2 * kShared || (flags & kCompressed) != 0) throw_unknown_format("a blob", "flags", flags);
  if ((flags & kHasChecksums) != 0) {
    blob.is_readable = fields.read_integer<uint8_t>() == kCrc32cType;
    blob.chunk_order = fields.read_integer<uint8_t>();
    blob.is_readable &= blob.chunk_order <= kMaxChunkOrder && uint64_t{1} << blob.chunk_order >= kBlockSize;
    blob.checksums = fields.read_bytes(fields.read_varint());
  }
  if ((flags & kHasUnusedMap) != 0) fields.read_integer<uint16_t>();
  if ((flags & kShared) != 0) fields.read_integer<uint64_t>();
  return blob;
}

void require_known_version(Decoder& fields) {
  const auto version = fields.read_integer<uint8_t>();
  if (version != kExtentMapVersion) throw_unknown_format("an extent map", "version", version);
}

class DataReader {
 public:
  explicit DataReader(const DataSource& source) : source_(source) {}

  // The blobs that several shards refer to. Each is followed by the byte counts of its allocation units.
  void read_spanning_blobs(Decoder& fields) {
    require_known_version(fields);
    for (uint64_t count = fields.read_varint(); count > 0; --count) {
      const uint64_t id = fields.read_varint();
      spanning_blobs_[id] = read_blob(fields);
      if (fields.read_varint() == 0) continue;
      for (uint64_t unit_count = std::max<uint64_t>(fields.read_varint(), 1); unit_count > 0; --unit_count)
        fields.read_varint();
    }
  }

  void read_extents(std::string_view shard, uint64_t size) {
    constexpr uint64_t kContiguous = 1;
    constexpr uint64_t kZeroBlobOffset = 2;
    constexpr uint64_t kSameLength = 4;
    constexpr uint64_t kSpanning = 8;
    Decoder fields(shard, "an extent map");
    require_known_version(fields);
    std::map<uint64_t, Blob> blobs;  // By the number of the extent that defines each, from 1.
    uint64_t offset = 0;
    uint64_t length = 0;
    const uint64_t extent_count = fields.read_varint();
    for (uint64_t number = 1; number <= extent_count; ++number, offset += length) {
      const uint64_t flags = fields.read_varint();
      if ((flags & kContiguous) == 0) offset += read_round_varint(fields);
      const uint64_t blob_offset = (flags & kZeroBlobOffset) == 0 ? read_round_varint(fields) : 0;
      if ((flags & kSameLength) == 0) length = read_round_varint(fields);
      const bool is_spanning = (flags & kSpanning) != 0;
      uint64_t id = flags >> 4;
      if (!is_spanning && id == 0) blobs[id = number] = read_blob(fields);
      fields.require(offset >= end_offset_ && offset <= size &&
                         length <= std::min(size - offset, kMaxExtentLength) &&
                         blob_offset <= kMaxExtentLength,
                     "has an invalid extent");
      add_zeros(offset);
      add_blob_bytes((is_spanning ? spanning_blobs_ : blobs)[id], blob_offset, length);
    }
  }

  uint32_t finish_crc(uint64_t size) {
    add_zeros(size);
    return crc_;
  }

 private:
  void add_bytes(std::string_view bytes) {
    crc_ = compute_crc(bytes, crc_);
    end_offset_ += bytes.size();
  }

  void add_zeros(uint64_t end_offset) {
    static constexpr std::array<char, kBlockSize> kZeros{};
    while (end_offset_ < end_offset)
      add_bytes({kZeros.data(), std::min(kBlockSize, end_offset - end_offset_)});
  }

  void add_blob_bytes(const Blob& blob, uint64_t offset, uint64_t length) {
    if (!blob.is_readable) throw store::StoreError("a blob has no CRC-32C", EOPNOTSUPP);
    const uint64_t chunk_size = uint64_t{1} << blob.chunk_order;
    const uint64_t begin = offset / chunk_size * chunk_size;
    const uint64_t end = (offset + length + chunk_size - 1) / chunk_size * chunk_size;
    BlockBuffer buffer(end - begin);
    uint64_t next = begin;
    for (uint64_t range_begin = 0; const auto& [device_offset, range_length] : blob.device_ranges) {
      const uint64_t range_end = std::min(range_begin + range_length, end);
      if (range_begin <= next && next < range_end) {
        source_.read_blocks(device_offset + next - range_begin,
                            buffer.get_span().subspan(next - begin, range_end - next));
        next = range_end;
      }
      range_begin += range_length;
    }
    Decoder checksums(blob.checksums, "a blob");
    checksums.require(next == end, "is shorter than its extent");
    checksums.read_bytes(begin / chunk_size * sizeof(uint32_t));
    for (uint64_t chunk = 0; chunk < end - begin; chunk += chunk_size) {
      checksums.require(
          checksums.read_integer<uint32_t>() == compute_crc(buffer.get_view().substr(chunk, chunk_size)),
          "has a wrong checksum");
    }
    add_bytes(buffer.get_view().substr(offset - begin, length));
  }

  const DataSource& source_;
  std::map<uint64_t, Blob> spanning_blobs_;  // By id.
  uint64_t end_offset_ = 0;                  // Of the bytes in crc_.
  uint32_t crc_ = UINT32_MAX;
};

}  // namespace

uint32_t compute_data_crc(std::string_view onode_value, uint64_t size, const DataSource& source) {
  Decoder fields(onode_value.substr(remove_extent_map(onode_value).size()), "an onode");
  DataReader reader(source);
  reader.read_spanning_blobs(fields);
  Decoder shards(decode_onode(onode_value).shards, "an onode");
  auto shard_count = shards.read_integer<uint32_t>();
  if (shard_count == 0) reader.read_extents(fields.read_string(), size);
  for (; shard_count > 0; --shard_count) {
    reader.read_extents(source.read_shard(shards.read_varint()), size);
    shards.read_varint();  // Its length.
  }
  return reader.finish_crc(size);
}

}  // namespace nsrebuild::bluestore
