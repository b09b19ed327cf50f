#include "engine/envelope.h"

#include <xxhash.h>
#include <zstd.h>

#include <cstring>

namespace nsrebuild::engine {
namespace {

static_assert(kChecksumBytes == sizeof(XXH64_canonical_t));
constexpr size_t kMinCompressedBytes = 8 << 10;
constexpr char kPlain = 'p';
constexpr char kCompressed = 'z';

}  // namespace

std::string compute_checksum(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {reinterpret_cast<const char*>(checksum.digest), kChecksumBytes};
}

std::string wrap_envelope(std::string_view contents) {
  std::string body(1, contents.size() < kMinCompressedBytes ? kPlain : kCompressed);
  if (body.front() == kPlain) {
    body += contents;
  } else {
    body.resize(1 + ZSTD_compressBound(contents.size()));
    body.resize(1 + ZSTD_compress(body.data() + 1, body.size() - 1, contents.data(), contents.size(), 1));
  }
  return compute_checksum(body) + body;
}

std::optional<std::string> unwrap_envelope(std::string_view stored) {
  if (stored.size() <= kChecksumBytes ||
      !stored.starts_with(compute_checksum(stored.substr(kChecksumBytes)))) {
    return std::nullopt;
  }
  const std::string_view body = stored.substr(kChecksumBytes + 1);
  if (stored[kChecksumBytes] == kPlain) return std::string(body);
  std::string contents(ZSTD_getFrameContentSize(body.data(), body.size()), '\0');
  if (ZSTD_decompress(contents.data(), contents.size(), body.data(), body.size()) != contents.size()) {
    return std::nullopt;
  }
  return contents;
}

}  // namespace nsrebuild::engine
