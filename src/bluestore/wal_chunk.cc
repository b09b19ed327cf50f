#include "bluestore/wal_chunk.h"

#include <lz4.h>

#include <algorithm>

#include "bluestore/decoder.h"

namespace nsrebuild::bluestore {
namespace {

constexpr int kZstdLevel = -1;

}  // namespace

WalChunk ChunkCompressor::compress_entries(std::string_view bytes, uint64_t entry_count, Codec codec) {
  if (bytes.empty()) return {.entry_count = entry_count};
  if (bytes.size() > LZ4_MAX_INPUT_SIZE) throw_unknown_format("the WAL", "entry size", bytes.size());
  buffer_.resize(
      std::max({buffer_.size(), ZSTD_compressBound(bytes.size()), LZ4_COMPRESSBOUND(bytes.size())}));
  size_t size = 0;
  if (codec == Codec::kLz4) {
    size = LZ4_compress_default(bytes.data(), buffer_.data(), static_cast<int>(bytes.size()),
                                static_cast<int>(buffer_.size()));
  } else {
    if (!context_) context_.reset(ZSTD_createCCtx());
    size = ZSTD_compressCCtx(context_.get(), buffer_.data(), buffer_.size(), bytes.data(), bytes.size(),
                             kZstdLevel);
    if (ZSTD_isError(size) != 0) throw store::StoreError(ZSTD_getErrorName(size), ENOMEM);
  }
  return {buffer_.substr(0, size), codec, bytes.size(), entry_count};
}

std::string_view ChunkDecompressor::decompress_chunk(const WalChunk& chunk) {
  const std::string& input = chunk.compressed_bytes;
  buffer_.resize(std::max(buffer_.size(), chunk.uncompressed_size));
  size_t size = 0;
  if (chunk.codec == Codec::kLz4) {
    size = LZ4_decompress_safe(input.data(), buffer_.data(), static_cast<int>(input.size()),
                               static_cast<int>(buffer_.size()));
  } else {
    if (!context_) context_.reset(ZSTD_createDCtx());
    size = ZSTD_decompressDCtx(context_.get(), buffer_.data(), buffer_.size(), input.data(), input.size());
  }
  if (size != chunk.uncompressed_size) throw_damage("a chunk of the replayed WAL", "cannot be decompressed");
  return {buffer_.data(), size};
}

}  // namespace nsrebuild::bluestore
