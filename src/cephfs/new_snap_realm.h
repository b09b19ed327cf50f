// The snap realm of an inode that has none yet.
#pragma once

#include "cephfs/inode.h"
#include "cephfs/snapshot.h"

namespace nsrebuild::cephfs {

// Without it, a client with client_respect_subvolume_snapshot_visibility refuses .snap in the whole realm.
// Releases that lack that option keep the flag and ignore it.
constexpr uint32_t kSnapRealmSnapdirIsVisible = 4;

inline SnapRealm make_snap_realm(const Inode& inode, SnapId created = 0) {
  return {.created = created, .flags = inode.is_directory() ? kSnapRealmSnapdirIsVisible : 0};
}

}  // namespace nsrebuild::cephfs
