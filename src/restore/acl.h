// POSIX ACLs, as the values of their xattrs and as the text of getfacl. An empty value is no ACL.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cephfs/acl.h"
#include "restore/attributes.h"

namespace nsrebuild::restore {

using cephfs::kAccessAclXattr;
using cephfs::restrict_permissions;

constexpr char kDefaultAclXattr[] = "system.posix_acl_default";

struct AclPair {
  std::string access_acl;  // Empty if the mode alone expresses it.
  std::string default_acl;
  uint32_t permissions = 0;  // The mode's bits that the access entries imply.
};

// Each entry is like "group:core:r-x" or "default:user::rwx". Throws Error(kUsage) if they are invalid.
AclPair parse_acl_entries(const std::vector<std::string>& entries);
// Returns the entries with numeric ids, separated by commas, or "" if there is no ACL.
std::string format_acl_entries(std::string_view access_acl, uint32_t permissions,
                               std::string_view default_acl);

// Returns `acl` as chmod to `permissions` leaves it.
std::string apply_permissions(std::string_view acl, uint32_t permissions);

// Whether, with some group memberships, a user other than root can search a directory with the attributes
// `current`, but not one with `reference`.
bool can_more_users_search(const Attributes& current, const Attributes& reference);

}  // namespace nsrebuild::restore
