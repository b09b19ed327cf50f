#include "cephfs/wire.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace nsrebuild::cephfs::wire {
namespace {

// How many versions a future release may plausibly add. inode_t, which changes most often, gained four from
// Ceph 16 to Ceph 20.
constexpr int kVersionMargin = 4;

std::function<bool()> newer_release_query;

}  // namespace

bool may_have_newer_release() { return !newer_release_query || newer_release_query(); }

void throw_decode_error(const char* structure, const char* problem) {
  throw DecodeError(fmt::format("{} {}", structure, problem));
}

void throw_version_error(const Format& format, uint8_t version, uint8_t compat_version, uint32_t length) {
  if (compat_version > format.newest_version && compat_version <= version &&
      version <= format.newest_version + kVersionMargin && length > 0 && may_have_newer_release()) {
    throw IncompatibleEncodingError(
        fmt::format("{} was written by a newer Ceph release: it requires a decoder of version {}, and this "
                    "build of nsrebuild implements version {}",
                    format.name, compat_version, format.newest_version));
  }
  throw DecodeError(
      fmt::format("{} has invalid version {} and compat version {}", format.name, version, compat_version));
}

std::optional<uint64_t> parse_hex(std::string_view text, size_t minimum_width) {
  if (text.size() < minimum_width || (text.size() > minimum_width && text[0] == '0')) return std::nullopt;
  if (std::any_of(text.begin(), text.end(), absl::ascii_isupper)) return std::nullopt;
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace nsrebuild::cephfs::wire

void nsrebuild::cephfs::set_newer_release_query(std::function<bool()> query) {
  wire::newer_release_query = std::move(query);
}
