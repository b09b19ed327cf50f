// The compressed form in which the entries of a replayed WAL stay in memory.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace nsrebuild::bluestore {

// LZ4 takes a fifth of the bytes of a WAL. zstd takes an eighth, and makes the reader a third slower.
enum class Codec : uint8_t { kLz4, kZstd };

// Consecutive entries of one partition.
struct WalChunk {
  std::string compressed_bytes;  // Of serialized WalEntry values.
  Codec codec = Codec::kLz4;
  uint64_t uncompressed_size = 0;
  uint64_t entry_count = 0;
  uint64_t range_deletion_count = 0;  // To add to that of each entry.
};

class ChunkCompressor {
 public:
  WalChunk compress_entries(std::string_view bytes, uint64_t entry_count, Codec codec);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
  std::string buffer_;
};

class ChunkDecompressor {
 public:
  // The result is valid until the next call.
  std::string_view decompress_chunk(const WalChunk& chunk);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
  std::string buffer_;
};

}  // namespace nsrebuild::bluestore
