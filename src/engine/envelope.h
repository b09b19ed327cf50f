// The stored form of the engine's control records: a checksum, and the serialized record under zstd.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/serialize.h"

namespace nsrebuild::engine {

constexpr size_t kChecksumBytes = 8;

std::string compute_checksum(std::string_view bytes);
std::string wrap_envelope(std::string_view contents);
// Returns nothing if `stored` is empty or corrupt.
std::optional<std::string> unwrap_envelope(std::string_view stored);

template <class Record>
std::string encode_record(const Record& record) {
  return wrap_envelope(serialize(record));
}

template <class Record>
std::optional<Record> decode_record(std::string_view stored) {
  const std::optional<std::string> contents = unwrap_envelope(stored);
  if (!contents) return std::nullopt;
  return deserialize<Record>(*contents);
}

}  // namespace nsrebuild::engine
