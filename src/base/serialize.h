// Compact, deterministic serialization of nsrebuild's own records. Ceph's formats are in src/cephfs.
//
// Integers and enums are varints (signed ones zigzag-encoded). Strings and containers have a varint length.
// A variant is its index and then its value, so serialized variants sort by alternative. A struct is the
// fields that it lists in NSREBUILD_FIELDS, in order.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/error.h"

#define NSREBUILD_FIELDS(...)                         \
  auto tie_fields() { return std::tie(__VA_ARGS__); } \
  auto tie_fields() const { return std::tie(__VA_ARGS__); }

namespace nsrebuild {

class SerializationError : public Error {
 public:
  using Error::Error;
};

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline uint64_t consume_varint(std::string_view& input) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  throw SerializationError("stored record has a truncated or overlong varint");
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
  if (length > input.size()) throw SerializationError("stored record has a length beyond its end");
  return length;
}

}  // namespace serialize_internal

template <class T>
void append_serialized(std::string& output, const T& value) {
  using namespace serialize_internal;
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    append_varint(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(int64_t{value} >> 63));
  } else if constexpr (IsString<T>) {
    append_varint(output, value.size());
    output.append(value);
  } else if constexpr (HasFields<T>) {
    std::apply([&](const auto&... fields) { (append_serialized(output, fields), ...); }, value.tie_fields());
  } else if constexpr (kIsInstance<T, std::optional>) {
    append_varint(output, value.has_value());
    if (value) append_serialized(output, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_serialized(output, alternative); }, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    append_serialized(output, value.first);
    append_serialized(output, value.second);
  } else {
    append_varint(output, value.size());
    for (const auto& element : value) append_serialized(output, element);
  }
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
  } else if constexpr (HasFields<T>) {
    std::apply([&](auto&... fields) { (consume_serialized(input, fields), ...); }, value.tie_fields());
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (consume_varint(input) != 0) consume_serialized(input, value.emplace());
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
T deserialize(std::string_view input) {
  T value{};
  consume_serialized(input, value);
  if (!input.empty()) throw SerializationError("stored record has trailing bytes");
  return value;
}

}  // namespace nsrebuild
