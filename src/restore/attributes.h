// What a source gives back to one inode.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/serialize.h"

namespace nsrebuild::restore {

constexpr char kLayoutXattr[] = "ceph.dir.layout";

// Stored in the change log.
struct Attributes {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t permissions = 0;
  std::string access_acl;  // As in restore/acl.h.
  std::string default_acl;
  std::optional<int64_t> mtime_ns;  // Absent: it stays.
  std::string symlink_target;       // Unless it is empty, a symlink replaces the inode, an empty file.
  std::map<std::string, std::string> xattrs;  // Without the ACLs. Each is set only if the inode lacks it.
  NSREBUILD_FIELDS(uid, gid, permissions, access_acl, default_acl, mtime_ns, symlink_target, xattrs)

  bool has_acl() const { return !access_acl.empty() || !default_acl.empty(); }
  bool has_same_ownership(const Attributes& other) const {
    return uid == other.uid && gid == other.gid && permissions == other.permissions;
  }
  bool has_same_access(const Attributes& other) const {
    return has_same_ownership(other) && access_acl == other.access_acl && default_acl == other.default_acl;
  }
};

}  // namespace nsrebuild::restore
