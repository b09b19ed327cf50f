#include "mount/acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <cstring>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr char kAccessAclXattr[] = "system.posix_acl_access";
constexpr char kDefaultAclXattr[] = "system.posix_acl_default";

// Calls `update(permissions, shift)` for the three entries of `acl` that mirror the mode bits at `shift`.
// Returns whether the ACL has a mask, without which the mode alone expresses it.
template <class Update>
bool update_mode_entries(std::string& acl, Update update) {
  constexpr size_t kHeaderBytes = sizeof(posix_acl_xattr_header);
  if (acl.size() % sizeof(posix_acl_xattr_entry) != kHeaderBytes) throw ErrnoError(EIO);
  std::vector<posix_acl_xattr_entry> entries(acl.size() / sizeof(posix_acl_xattr_entry));
  std::copy(acl.begin() + kHeaderBytes, acl.end(), reinterpret_cast<char*>(entries.data()));
  const bool has_mask = std::any_of(entries.begin(), entries.end(),
                                    [](const auto& entry) { return le16toh(entry.e_tag) == ACL_MASK; });
  for (posix_acl_xattr_entry& entry : entries) {
    const uint16_t tag = le16toh(entry.e_tag);
    if (tag != ACL_USER_OBJ && tag != ACL_OTHER && tag != (has_mask ? ACL_MASK : ACL_GROUP_OBJ)) continue;
    const int shift = tag == ACL_USER_OBJ ? 6 : tag == ACL_OTHER ? 0 : 3;
    entry.e_perm = htole16(update(le16toh(entry.e_perm), shift));
  }
  std::copy_n(reinterpret_cast<const char*>(entries.data()), acl.size() - kHeaderBytes,
              acl.begin() + kHeaderBytes);
  return has_mask;
}

}  // namespace

void inherit_permissions(const cephfs::InodeStore& parent, uint32_t umask, cephfs::InodeStore& child) {
  uint32_t& mode = child.inode.mode;
  const auto default_acl = parent.xattrs.find(kDefaultAclXattr);
  if (default_acl == parent.xattrs.end()) {
    mode &= ~(umask & ACCESSPERMS);
    return;
  }
  if (child.inode.is_directory()) child.xattrs.insert(*default_acl);
  std::string acl = default_acl->second;
  const bool has_mask = update_mode_entries(acl, [&](uint32_t permissions, int shift) {
    permissions &= mode >> shift & 7;
    mode = (mode & ~(7U << shift)) | permissions << shift;
    return permissions;
  });
  if (has_mask) child.xattrs[kAccessAclXattr] = std::move(acl);
}

void set_permissions(cephfs::InodeStore& store, uint32_t mode) {
  store.inode.mode = (store.inode.mode & S_IFMT) | (mode & ALLPERMS);
  if (const auto acl = store.xattrs.find(kAccessAclXattr); acl != store.xattrs.end()) {
    update_mode_entries(acl->second, [&](uint32_t, int shift) { return mode >> shift & 7; });
    ++store.inode.xattr_version;
  }
}

}  // namespace nsrebuild::mount
