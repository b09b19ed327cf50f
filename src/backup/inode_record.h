// Turns an MDS's inode into the record of a backup.
#pragma once

#include "backup/format.h"
#include "cephfs/dirfrag.h"

namespace nsrebuild::backup {

// In the form of the xattr ceph.dir.layout. `pool` is an id or a name.
std::string format_layout(const cephfs::FileLayout& layout, std::string_view pool);

// `dentry` is primary. The parent in `location` is 0 for the root.
InodeRecord make_inode_record(DentryName location, const cephfs::Dentry& dentry);

}  // namespace nsrebuild::backup
