#include "base/text.h"

#include <fmt/format.h>

#include <cwchar>
#include <locale>

namespace nsrebuild {
namespace {

// Returns the length of the printable UTF-8 character at the start of `bytes`, or 0 if there is none.
size_t measure_printable_character(std::string_view bytes) {
  static const auto& converter =
      std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic());
  const auto* begin = reinterpret_cast<const char8_t*>(bytes.data());
  const char8_t* next = begin;
  char32_t character = 0;
  char32_t* character_end = nullptr;
  std::mbstate_t state{};
  converter.in(state, begin, begin + bytes.size(), next, &character, &character + 1, character_end);
  const bool is_control = character < 0x20 || (character >= 0x7f && character < 0xa0);
  const bool is_surrogate = character >= 0xd800 && character <= 0xdfff;
  const bool is_bidirectional_control =
      (character >= 0x202a && character <= 0x202e) || (character >= 0x2066 && character <= 0x2069);
  return is_control || is_surrogate || is_bidirectional_control ? 0 : next - begin;
}

}  // namespace

std::string escape_name(std::string_view name) {
  std::string text;
  while (!name.empty()) {
    const size_t length = measure_printable_character(name);
    if (length == 0) {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(name.front()));
    } else {
      if (name.front() == '\\') text += '\\';
      text += name.substr(0, length);
    }
    name.remove_prefix(std::max<size_t>(length, 1));
  }
  return text;
}

}  // namespace nsrebuild
