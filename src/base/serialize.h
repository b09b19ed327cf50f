// Compact, deterministic serialization of nsrebuild's own records. Ceph's formats are in src/cephfs.
//
// Integers and enums are varints (signed ones zigzag-encoded). Strings and containers have a varint length.
// A variant is its index and then its value, so serialized variants sort by alternative. A struct is the
// fields that it lists in NSREBUILD_FIELDS, in order.
//
// A struct that is never nested in another may gain fields at its end. It then declares kRequiredFieldCount,
// the number of its original fields. A later field that a stored record lacks gets its default value.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/error.h"

// Templates, so that a source file instantiates the tuples of only the records that it serializes.
#define NSREBUILD_FIELDS(...)                   \
  template <class Tie = ::nsrebuild::TieFields> \
  auto tie_fields() {                           \
    return Tie{}(__VA_ARGS__);                  \
  }                                             \
  template <class Tie = ::nsrebuild::TieFields> \
  auto tie_fields() const {                     \
    return Tie{}(__VA_ARGS__);                  \
  }

namespace nsrebuild {

struct TieFields {
  template <class... Fields>
  std::tuple<Fields&...> operator()(Fields&... fields) const {
    return std::tuple<Fields&...>(fields...);
  }
};

class SerializationError : public Error {
 public:
  using Error::Error;
};

constexpr size_t kMaxVarintBytes = 10;

// `output` must have room for kMaxVarintBytes. Returns the end of the varint.
inline char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

constexpr uint64_t encode_zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}

[[noreturn, gnu::noinline]] inline void throw_serialization_error(const char* message) {
  throw SerializationError(message);
}

[[gnu::noinline]] inline uint64_t consume_varint_bytewise(std::string_view& input) {
  uint64_t value = 0;
  const size_t length_limit = std::min(input.size(), kMaxVarintBytes);
  for (size_t index = 0; index < length_limit; ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte >= 0x80) continue;
    input.remove_prefix(index + 1);
    return value;
  }
  throw_serialization_error("stored record has a truncated or overlong varint");
}

// Concatenates the low 7 bits of each byte of `word`.
inline uint64_t join_varint_bytes(uint64_t word) {
  static_assert(std::endian::native == std::endian::little);
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  return (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
}

// A varint of up to 8 bytes is decoded without a branch on its length.
[[gnu::always_inline]] inline uint64_t consume_varint(std::string_view& input) {
  if (!input.empty() && static_cast<uint8_t>(input.front()) < 0x80) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    return byte;
  }
  if (input.size() >= sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, input.data(), sizeof(word));
    if (const uint64_t end_bits = ~word & 0x8080808080808080; end_bits != 0) {
      input.remove_prefix(std::countr_zero(end_bits) / 8 + 1);
      return join_varint_bytes(word & (end_bits ^ (end_bits - 1)));
    }
  }
  return consume_varint_bytewise(input);
}

namespace serialize_internal {

template <class T, template <class...> class Template>
constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <class T>
concept HasFields = requires(T value) {
  value.tie_fields();
};
template <class T>
concept IsMap = requires {
  typename T::mapped_type;
};
template <class T>
concept IsString = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

// Every element occupies at least one byte, so a length above input.size() is invalid.
inline size_t consume_length(std::string_view& input) {
  const uint64_t length = consume_varint(input);
  if (length > input.size()) throw_serialization_error("stored record has a length beyond its end");
  return length;
}

}  // namespace serialize_internal

// Appends to a string through a pointer, which is several times faster than appending each byte. The string
// has its final size once the Serializer is destroyed.
class Serializer {
 public:
  explicit Serializer(std::string& output)
      : output_(output), position_(output.data() + output.size()), end_(position_) {}
  Serializer(const Serializer&) = delete;
  ~Serializer() { output_.erase(position_ - output_.data()); }

  // With these two, one Serializer writes many records without resizing the string.
  void clear_output() { position_ = output_.data(); }
  std::string_view get_output() const { return {output_.data(), position_}; }

  template <class... T>
  void append_values(const T&... values) {
    (append_value(values), ...);
  }

 private:
  [[gnu::noinline]] void grow_output(size_t length) {
    constexpr size_t kSpareBytes = 128;
    const size_t size = position_ - output_.data();
    output_.resize(size + length + kSpareBytes);
    position_ = output_.data() + size;
    end_ = output_.data() + output_.size();
  }

  // Leaves room for `extra_bytes` after the varint.
  [[gnu::always_inline]] void append_varint(uint64_t value, size_t extra_bytes = 0) {
    const size_t length = kMaxVarintBytes + extra_bytes;
    if (static_cast<size_t>(end_ - position_) < length) grow_output(length);
    position_ = write_varint(position_, value);
  }

  template <class T>
  void append_value(const T& value) {
    using namespace serialize_internal;
    if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
      append_varint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
      append_varint(encode_zigzag(value));
    } else if constexpr (IsString<T>) {
      append_varint(value.size(), value.size());
      position_ = std::copy(value.begin(), value.end(), position_);
    } else if constexpr (HasFields<T>) {
      std::apply([this](const auto&... fields) { this->append_values(fields...); }, value.tie_fields());
    } else if constexpr (kIsInstance<T, std::optional>) {
      append_varint(value.has_value());
      if (value) append_value(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      append_varint(value.index());
      std::visit([this](const auto& alternative) { this->append_value(alternative); }, value);
    } else if constexpr (kIsInstance<T, std::pair>) {
      append_values(value.first, value.second);
    } else {
      append_varint(value.size());
      for (const auto& element : value) append_value(element);
    }
  }

  std::string& output_;
  char* position_;
  char* end_;
};

template <class T>
void append_serialized(std::string& output, const T& value) {
  Serializer(output).append_values(value);
}

// Overwrites `value`. A std::string_view field refers to the bytes of `input`.
template <class T>
void consume_serialized(std::string_view& input, T& value) {
  using namespace serialize_internal;
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    value = static_cast<T>(consume_varint(input));
  } else if constexpr (std::is_integral_v<T>) {
    const uint64_t zigzag = consume_varint(input);
    value = static_cast<T>((zigzag >> 1) ^ -(zigzag & 1));
  } else if constexpr (IsString<T>) {
    const size_t length = consume_length(input);
    value = input.substr(0, length);
    input.remove_prefix(length);
  } else if constexpr (requires { T::kRequiredFieldCount; }) {
    value = T{};
    size_t index = 0;
    const auto consume_field = [&](auto& field) {
      if (index++ < T::kRequiredFieldCount || !input.empty()) consume_serialized(input, field);
    };
    std::apply([&](auto&... fields) { (consume_field(fields), ...); }, value.tie_fields());
  } else if constexpr (HasFields<T>) {
    std::apply([&](auto&... fields) { (consume_serialized(input, fields), ...); }, value.tie_fields());
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (consume_varint(input) != 0) consume_serialized(input, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstance<T, std::variant>) {
    const uint64_t index = consume_varint(input);
    if (index >= std::variant_size_v<T>) throw SerializationError("stored record has an unknown type");
    [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      ((index == Indexes ? consume_serialized(input, value.template emplace<Indexes>()) : void()), ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (kIsInstance<T, std::pair>) {
    consume_serialized(input, value.first);
    consume_serialized(input, value.second);
  } else if constexpr (IsMap<T>) {
    value.clear();
    for (size_t remaining = consume_length(input); remaining > 0; --remaining) {
      typename T::key_type key;
      consume_serialized(input, key);
      consume_serialized(input, value[std::move(key)]);
    }
  } else {
    value.clear();
    for (size_t remaining = consume_length(input); remaining > 0; --remaining) {
      typename T::value_type element;
      consume_serialized(input, element);
      value.insert(value.end(), std::move(element));
    }
  }
}

template <class T>
std::string serialize(const T& value) {
  std::string output;
  append_serialized(output, value);
  return output;
}

template <class T>
void deserialize_into(std::string_view input, T& value) {
  consume_serialized(input, value);
  if (!input.empty()) throw_serialization_error("stored record has trailing bytes");
}

template <class T>
T deserialize(std::string_view input) {
  T value{};
  deserialize_into(input, value);
  return value;
}

}  // namespace nsrebuild
