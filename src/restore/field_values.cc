#include "restore/field_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>

#include <charconv>
#include <map>
#include <mutex>
#include <optional>

#include "base/text.h"

namespace nsrebuild::restore {
namespace {

std::optional<uint32_t> parse_number(std::string_view text, int base) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

uint32_t parse_id(const std::string& text, bool is_group) {
  // To chown, the highest id means "unchanged".
  if (const auto id = parse_number(text, 10); id && *id != UINT32_MAX) return *id;
  // A lookup may ask a directory server.
  static std::mutex mutex;
  static std::map<std::pair<bool, std::string>, uint32_t> cache;
  const std::lock_guard lock(mutex);
  const std::pair key(is_group, text);
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  if (const group* entry = is_group ? getgrnam(text.c_str()) : nullptr) return cache[key] = entry->gr_gid;
  if (const passwd* entry = is_group ? nullptr : getpwnam(text.c_str())) return cache[key] = entry->pw_uid;
  throw_invalid_value(is_group ? "group" : "owner", text, "a number, or a name that this host knows");
}

std::optional<ListedMode> parse_symbolic_mode(std::string text) {
  ListedMode mode{.has_acl = text.ends_with('+')};
  if (mode.has_acl || text.ends_with('.') || text.ends_with('@')) text.pop_back();
  if (text.size() == 10) {
    mode.file_type = parse_file_type(text.substr(0, 1));
    if (mode.file_type == 0) return std::nullopt;
    text.erase(0, 1);
  }
  if (text.size() != 9) return std::nullopt;
  for (int index = 0; index < 9; ++index) {
    const char letter = text[index];
    const bool is_special = index % 3 == 2 && absl::ascii_tolower(letter) == (index == 8 ? 't' : 's');
    if (!is_special && letter != '-' && letter != "rwx"[index % 3]) return std::nullopt;
    if (is_special) mode.permissions |= S_ISUID >> (index / 3);
    if (absl::ascii_islower(letter)) mode.permissions |= S_IRUSR >> index;
  }
  return mode;
}

}  // namespace

void throw_invalid_value(std::string_view field, std::string_view value, std::string_view expected) {
  constexpr size_t kMaxShownLength = 200;
  throw Error(fmt::format("invalid {} '{}': expected {}", field,
                          escape_name(value.substr(0, kMaxShownLength)), expected),
              ExitCode::kUsage);
}

uint32_t parse_user(const std::string& text) { return parse_id(text, /*is_group=*/false); }
uint32_t parse_group(const std::string& text) { return parse_id(text, /*is_group=*/true); }

ListedMode parse_mode(const std::string& text) {
  if (const auto mode = parse_number(text, 8); mode && *mode <= (S_IFMT | ALLPERMS)) {
    // Five digits that are no file type are most likely a decimal st_mode.
    if (*mode <= ALLPERMS || S_ISDIR(*mode) || *mode >= S_IFREG || S_ISFIFO(*mode) || S_ISCHR(*mode) ||
        S_ISBLK(*mode))
      return {*mode & S_IFMT, *mode & ALLPERMS};
  }
  if (const auto mode = parse_symbolic_mode(text)) return *mode;
  throw_invalid_value("mode", text, "octal digits such as 2770, or letters such as drwxrws---");
}

uint32_t parse_file_type(const std::string& text) {
  static const std::map<std::string, uint32_t> types = {
      {"-", S_IFREG}, {"f", S_IFREG},    {"file", S_IFREG},      {"regular file", S_IFREG},
      {"d", S_IFDIR}, {"dir", S_IFDIR},  {"directory", S_IFDIR}, {"regular empty file", S_IFREG},
      {"l", S_IFLNK}, {"link", S_IFLNK}, {"symlink", S_IFLNK},   {"symbolic link", S_IFLNK},
      {"p", S_IFIFO}, {"s", S_IFSOCK},   {"c", S_IFCHR},         {"b", S_IFBLK}};
  const auto found = types.find(absl::AsciiStrToLower(text));
  return found == types.end() ? 0 : found->second;
}

int64_t parse_time(const std::string& text) {
  // A number in between is a year, a date such as 20240131, or a spreadsheet's day number.
  constexpr size_t kMaxSmallDigitCount = 3;
  constexpr size_t kMinEpochDigitCount = 9;
  std::string normal = absl::StrReplaceAll(text, {{",", "."}, {"T", " "}});
  const size_t digit_count = std::min(normal.find_first_not_of("0123456789"), normal.size());
  std::optional<absl::Time> time;
  const std::string_view rest = std::string_view(normal).substr(digit_count);
  const bool is_from_find = rest.size() == 11 && rest.front() == '.' && rest.back() == '0';
  const bool is_small = digit_count > 0 && digit_count <= kMaxSmallDigitCount &&
                        rest.find_first_not_of(".0123456789") == std::string::npos;
  if (absl::Duration duration; digit_count >= kMinEpochDigitCount || is_from_find || is_small) {
    if (absl::ParseDuration(normal + "s", &duration)) time = absl::UnixEpoch() + duration;
  } else if (digit_count == 4) {
    for (const char* format : {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d+%H:%M:%E*S",
                               "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
      absl::Time parsed;
      if (!time && absl::ParseTime(format, normal, absl::LocalTimeZone(), &parsed, nullptr)) time = parsed;
    }
  }
  // CephFS stores the seconds in 32 bits.
  if (time && *time >= absl::UnixEpoch() && *time <= absl::FromUnixSeconds(UINT32_MAX))
    return absl::ToUnixNanos(*time);
  throw_invalid_value("time", text, "seconds since 1970, or a time such as 2026-01-31 14:30:00");
}

std::string format_time(int64_t time_ns) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixNanos(time_ns), absl::UTCTimeZone());
}

std::string unescape_name(std::string_view text) {
  std::string name;
  while (!text.empty()) {
    std::optional<uint32_t> byte;
    if (text.size() >= 4 && text[0] == '\\')
      byte = text[1] == 'x' ? parse_number(text.substr(2, 2), 16) : parse_number(text.substr(1, 3), 8);
    name += byte ? static_cast<char>(*byte) : text[0];
    text.remove_prefix(byte ? 4 : text.starts_with("\\\\") ? 2 : 1);
  }
  return name;
}

}  // namespace nsrebuild::restore
