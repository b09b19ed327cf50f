// Finds and corrects the values in a snap realm and in old_inodes that no MDS writes. An MDS or a client
// aborts on them, but the rest of the inode is still the best copy.
#pragma once

#include "cephfs/inode.h"
#include "cephfs/snapshot.h"

namespace nsrebuild::evidence {

// `realm` is that of `inode`. Returns whether it has changed. The snap table may have better values.
bool repair_snap_realm(cephfs::InodeNumber inode, cephfs::SnapRealm& realm);

bool has_invalid_old_inode(const cephfs::InodeStore& store);

// Corrects the realm and the old_inodes. Valid ones keep their bytes.
void repair_snapshot_fields(cephfs::InodeStore& store);

}  // namespace nsrebuild::evidence
