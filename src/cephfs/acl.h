// The value of a POSIX ACL's xattr, as in linux/posix_acl_xattr.h. An empty value is no ACL.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nsrebuild::cephfs {

constexpr char kAccessAclXattr[] = "system.posix_acl_access";

struct AclEntry {
  enum Tag : uint16_t {
    kOwner = 1,
    kNamedUser = 2,
    kOwningGroup = 4,
    kNamedGroup = 8,
    kMask = 16,
    kOther = 32
  };
  Tag tag;
  uint16_t bits;
  uint32_t id;
};

std::vector<AclEntry> decode_acl_entries(std::string_view acl);
// `entries` must be sorted.
std::string encode_acl_entries(const std::vector<AclEntry>& entries);

// Returns the most bits of `permissions` that give nobody more without `acl` than they had with it.
uint32_t restrict_permissions(uint32_t permissions, std::string_view acl);

}  // namespace nsrebuild::cephfs
