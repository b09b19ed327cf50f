// POSIX ACLs. The kernel enforces them; the filesystem must inherit them and keep them in step with the mode.
#pragma once

#include "cephfs/inode.h"

namespace nsrebuild::mount {

// Gives the new `child` the default ACL of `parent`, or applies `umask` to its mode if there is none.
void inherit_permissions(const cephfs::InodeStore& parent, uint32_t umask, cephfs::InodeStore& child);

// Sets the permission bits of the mode, and the matching entries of the access ACL.
void set_permissions(cephfs::InodeStore& store, uint32_t mode);

}  // namespace nsrebuild::mount
