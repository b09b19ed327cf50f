#include "store/key_type.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <vector>

#include "base/text.h"
#include "store/library_version.h"

namespace nsrebuild::store {
namespace {

// `secret` is base64, and starts with its type as a 16-bit little-endian number.
bool is_aes256k(const std::string& secret) {
  std::string bytes;
  return absl::Base64Unescape(secret, &bytes) && bytes.starts_with(std::string_view("\2\0", 2));
}

bool lacks_aes256k(std::string_view library_version) {
  const std::optional<Release> release = parse_release(library_version);
  return release && *release < (release->front() == 19 ? Release{19, 2, 6} : Release{20, 2, 4});
}

// librados rejects a whole keyring for one such key, whichever entity it belongs to.
std::optional<std::string> find_aes256k_entity(std::istream& keyring) {
  std::string section;
  for (std::string line; std::getline(keyring, line);) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t\r=\""), absl::SkipEmpty());
    if (!words.empty() && words[0].starts_with('[')) section = words[0];
    if (words.size() >= 2 && words[0] == "key" && is_aes256k(words[1])) return section;
  }
  return std::nullopt;
}

// Returns a description of the key's location.
std::optional<std::string> find_aes256k_key(const KeyOptions& options) {
  if (!options.key.empty()) return is_aes256k(options.key) ? std::optional("the key") : std::nullopt;
  if (!options.keyfile.empty()) {
    std::string secret;
    std::ifstream(options.keyfile) >> secret;
    return is_aes256k(secret) ? std::optional("the key in " + escape_name(options.keyfile)) : std::nullopt;
  }
  const std::vector<std::string> paths =
      absl::StrSplit(options.keyring, absl::ByAnyChar(",; \t"), absl::SkipEmpty());
  for (const std::string& path : paths) {
    std::ifstream keyring(path);
    if (!keyring) continue;
    const std::optional<std::string> section = find_aes256k_entity(keyring);
    if (!section) break;
    return fmt::format("the key of {} in {}", escape_name(*section), escape_name(path));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_unsupported_key(const KeyOptions& options, std::string_view library_version) {
  if (!lacks_aes256k(library_version)) return std::nullopt;
  const std::optional<std::string> location = find_aes256k_key(options);
  if (!location) return std::nullopt;
  return fmt::format(
      "{} has the type aes256k, which librados {} on this host lacks; use a key of the type aes, or a "
      "host or container with librados 19.2.6, 20.2.4 or a later release",
      *location, library_version);
}

}  // namespace nsrebuild::store
