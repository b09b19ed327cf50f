// The values in a listing, as programs print them and people type them. Each parser throws Error(kUsage).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace nsrebuild::restore {

struct ListedMode {
  uint32_t file_type = 0;  // The bits of S_IFMT, or 0 if the text lacks them.
  uint32_t permissions = 0;
  bool has_acl = false;  // It ends with '+', as in `ls -l`.
};

[[noreturn]] void throw_invalid_value(std::string_view field, std::string_view value,
                                      std::string_view expected);

// A number, or a name that this host knows. Thread-safe.
uint32_t parse_user(const std::string& text);
uint32_t parse_group(const std::string& text);
// Octal, or as in "drwxr-s---".
ListedMode parse_mode(const std::string& text);
// A letter of `find -printf %y`, or a word. Returns the bits of S_IFMT, or 0 for an unknown one.
uint32_t parse_file_type(const std::string& text);
// Seconds since the epoch, or ISO 8601, which without an offset is local time. Returns nanoseconds.
int64_t parse_time(const std::string& text);
std::string format_time(int64_t time_ns);
// Reverses escape_name, and the \ooo of getfacl.
std::string unescape_name(std::string_view text);

}  // namespace nsrebuild::restore
