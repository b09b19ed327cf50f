#include "cephfs/acl.h"

#include <sys/stat.h>

#include <bit>
#include <cstring>

namespace nsrebuild::cephfs {
namespace {

static_assert(sizeof(AclEntry) == 8 && std::endian::native == std::endian::little);

// It precedes the entries.
constexpr std::string_view kVersion("\2\0\0\0", 4);

}  // namespace

std::vector<AclEntry> decode_acl_entries(std::string_view acl) {
  if (acl.size() < kVersion.size() + sizeof(AclEntry)) return {};
  std::vector<AclEntry> entries((acl.size() - kVersion.size()) / sizeof(AclEntry));
  std::memcpy(entries.data(), acl.data() + kVersion.size(), entries.size() * sizeof(AclEntry));
  return entries;
}

std::string encode_acl_entries(const std::vector<AclEntry>& entries) {
  if (entries.empty()) return "";
  return std::string(kVersion).append(reinterpret_cast<const char*>(entries.data()),
                                      entries.size() * sizeof(AclEntry));
}

uint32_t restrict_permissions(uint32_t permissions, std::string_view acl) {
  using enum AclEntry::Tag;
  const uint32_t mask = (permissions >> 3) & 7;
  uint32_t group_bits = mask;
  uint32_t other_bits = permissions & 7;
  // Without the ACL, a named user gets the group's or the others' bits, and a named group gets the latter.
  for (const AclEntry& entry : decode_acl_entries(acl)) {
    if (entry.tag == kOwningGroup || entry.tag == kNamedUser) group_bits &= entry.bits;
    if (entry.tag == kNamedGroup || entry.tag == kNamedUser) other_bits &= entry.bits & mask;
  }
  return (permissions & ~(S_IRWXG | S_IRWXO)) | group_bits << 3 | other_bits;
}

}  // namespace nsrebuild::cephfs
