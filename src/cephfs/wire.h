// Ceph's wire encoding: little-endian, unpadded, with u32 lengths and counts. Internal to src/cephfs.
//
// A structure's field order is written once, as an overload of transcode(codec, value). It is instantiated
// with Reader, which fills `value`, and with Writer, which appends it.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "cephfs/envelope.h"

namespace nsrebuild::cephfs::wire {

static_assert(std::endian::native == std::endian::little);

// The envelope versions of one structure that the codec understands.
struct Format {
  const char* name;
  uint8_t oldest_version;
  uint8_t newest_version;
};

// See set_newer_release_query.
bool may_have_newer_release();

[[noreturn]] void throw_decode_error(const char* structure, const char* problem);
// Throws IncompatibleEncodingError if a newer release can have written this header, else DecodeError.
[[noreturn]] void throw_version_error(const Format& format, uint8_t version, uint8_t compat_version,
                                      uint32_t length);

// Parses the hexadecimal numbers in object names and omap keys: lower case, and padded with zeros to exactly
// `minimum_width` >= 1 digits.
std::optional<uint64_t> parse_hex(std::string_view text, size_t minimum_width);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <class T>
concept HasEnvelope = requires(T value) {
  value.envelope;
};

class Reader {
 public:
  static constexpr bool kIsReader = true;
  template <class T>
  using Reference = T&;

  // `structure` names the bytes in error messages.
  Reader(std::string_view bytes, const char* structure)
      : position_(bytes.data()), end_(bytes.data() + bytes.size()), structure_(structure) {}

  template <class... T>
  void operator()(T&... values) {
    (read(values), ...);
  }

  // Calls body(reader, version) on the payload of the envelope at the current position.
  template <class T, class Body>
  void transcode_envelope(const Format& format, T& value, Body body) {
    uint8_t version = 0;
    uint8_t compat_version = 0;
    uint32_t length = 0;
    (*this)(version, compat_version, length);
    Reader payload(consume(length), format.name);
    if (version < format.oldest_version || compat_version > std::min(version, format.newest_version))
        [[unlikely]] {
      throw_version_error(format, version, compat_version, length);
    }
    if constexpr (HasEnvelope<T>) {
      value.envelope.version = version;
      value.envelope.compat_version = compat_version;
    }
    body(payload, version);
    if constexpr (HasEnvelope<T>) payload.transcode_remainder(value.envelope.tail);
  }

  // Calls body(reader) on the contents of a length-prefixed blob.
  template <class Body>
  void transcode_blob(Body body) {
    Reader payload(consume(read_length()), structure_);
    body(payload);
    payload.require_end();
  }

  void transcode_bytes(std::string& bytes, size_t length) { assign(bytes, consume(length)); }
  void transcode_remainder(std::string& bytes) { transcode_bytes(bytes, end_ - position_); }

  // Rejects the input unless `condition` holds.
  void require(bool condition, const char* problem) const {
    if (!condition) [[unlikely]] {
      throw_decode_error(structure_, problem);
    }
  }
  void require_end() const { require(is_at_end(), "has trailing bytes"); }
  bool is_at_end() const { return position_ == end_; }
  uint8_t peek_byte() const { return Reader(*this).consume(1)[0]; }

 private:
  // Most strings are empty, and std::string::assign is an out-of-line call.
  static void assign(std::string& output, std::string_view bytes) {
    if (bytes.empty()) {
      output.clear();
    } else {
      output.assign(bytes);
    }
  }

  std::string_view consume(size_t length) {
    require(length <= static_cast<size_t>(end_ - position_), "is truncated");
    return {std::exchange(position_, position_ + length), length};
  }

  uint32_t read_length() {
    uint32_t length = 0;
    read(length);
    return length;
  }

  template <Scalar T>
  void read(T& value) {
    std::memcpy(&value, consume(sizeof(T)).data(), sizeof(T));
  }
  void read(bool& value) { value = consume(1)[0] != 0; }
  template <size_t Length>
  void read(uint8_t (&bytes)[Length]) {
    std::memcpy(bytes, consume(Length).data(), Length);
  }
  void read(std::string_view& value) { value = consume(read_length()); }
  void read(std::string& value) { transcode_bytes(value, read_length()); }
  template <class First, class Second>
  void read(std::pair<First, Second>& value) {
    (*this)(value.first, value.second);
  }

  // Containers grow as their elements are decoded, so a corrupt count cannot cause a large allocation.
  template <class T>
  void read(std::vector<T>& values) {
    values.clear();
    for (uint32_t count = read_length(); count > 0; --count) read(values.emplace_back());
  }
  template <class T>
  void read(std::set<T>& values) {
    values.clear();
    for (uint32_t count = read_length(); count > 0; --count) {
      T value{};
      read(value);
      values.insert(values.end(), value);
    }
  }
  template <class Key, class Value>
  void read(std::map<Key, Value>& values) {
    if (!values.empty()) values.clear();
    for (uint32_t count = read_length(); count > 0; --count) {
      Key key{};
      read(key);
      read(values.try_emplace(values.end(), std::move(key))->second);
    }
  }

  template <class T>
  void read(T& value) {
    transcode(*this, value);
  }

  const char* position_;
  const char* end_;
  const char* structure_;
};

// Has the interface of Reader.
class Writer {
 public:
  static constexpr bool kIsReader = false;
  template <class T>
  using Reference = const T&;

  template <class... T>
  void operator()(const T&... values) {
    (write(values), ...);
  }

  template <class T, class Body>
  void transcode_envelope(const Format& /*format*/, const T& value, Body body) {
    (*this)(value.envelope.version, value.envelope.compat_version);
    transcode_blob([&](Writer& payload) {
      body(payload, value.envelope.version);
      transcode_remainder(value.envelope.tail);
    });
  }

  template <class Body>
  void transcode_blob(Body body) {
    write_length(0);
    const size_t start = size_;
    body(*this);
    const uint32_t length = size_ - start;
    std::memcpy(&buffer_[start - sizeof(length)], &length, sizeof(length));
  }

  // Writes `bytes`, cut or padded with zeros to `length`.
  void transcode_bytes(std::string bytes, size_t length) {
    bytes.resize(length);
    transcode_remainder(bytes);
  }
  void transcode_remainder(std::string_view bytes) {
    if (!bytes.empty()) append(bytes.data(), bytes.size());
  }

  // Values are written as given, so that tests can produce invalid ones.
  void require(bool /*condition*/, const char* /*problem*/) const {}

  std::string take_bytes() {
    buffer_.resize(std::exchange(size_, 0));
    return std::move(buffer_);
  }

 private:
  [[gnu::noinline]] void grow(size_t length) {
    constexpr size_t kMinimumGrowth = 128;
    buffer_.resize(4 * size_ + length + kMinimumGrowth);
  }

  [[gnu::always_inline]] void append(const void* data, size_t length) {
    if (length > buffer_.size() - size_) [[unlikely]] {
      grow(length);
    }
    std::memcpy(&buffer_[size_], data, length);
    size_ += length;
  }

  void write_length(uint32_t length) { write(length); }

  template <size_t Length>
  void write(const uint8_t (&bytes)[Length]) {
    append(bytes, Length);
  }
  template <class First, class Second>
  void write(const std::pair<First, Second>& value) {
    (*this)(value.first, value.second);
  }
  template <class T>
  void write(const T& value) {
    if constexpr (Scalar<T>) {
      append(&value, sizeof(T));
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      write_length(value.size());
      transcode_remainder(value);
    } else if constexpr (requires { value.begin(); }) {
      write_length(value.size());
      for (const auto& element : value) write(element);
    } else {
      transcode(*this, value);
    }
  }

  std::string buffer_;  // Only the first size_ bytes are output.
  size_t size_ = 0;
};

// T& for Reader and const T& for Writer.
template <class Codec, class T>
using Ref = typename Codec::template Reference<T>;

// Transcodes the string that starts base inode objects and journal headers.
template <class Codec>
void transcode_magic(Codec& codec) {
  constexpr std::string_view kMagic = "ceph fs volume v011";
  std::string_view magic = kMagic;
  codec(magic);
  codec.require(magic == kMagic, "has a wrong magic string");
}

// Ignores bytes after the value, as the MDS does for most structures.
template <class T>
T decode_prefix(std::string_view bytes, const char* structure) {
  T value{};
  Reader(bytes, structure)(value);
  return value;
}

template <class T>
T decode_exactly(std::string_view bytes, const char* structure) {
  T value{};
  Reader reader(bytes, structure);
  reader(value);
  reader.require_end();
  return value;
}

template <class... T>
std::string encode(const T&... values) {
  Writer writer;
  writer(values...);
  return writer.take_bytes();
}

}  // namespace nsrebuild::cephfs::wire
