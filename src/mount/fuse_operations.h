// The translation between libfuse's low-level API and Filesystem. FUSE node ids are CephFS inode numbers,
// except for files that were reached by an obsolete name.
#pragma once

#define FUSE_USE_VERSION FUSE_MAKE_VERSION(3, 12)
#include <fuse_lowlevel.h>

#include "mount/filesystem.h"
#include "mount/last_page_gate.h"

namespace nsrebuild::mount {

struct SessionState {
  Filesystem& filesystem;
  fuse_session* session = nullptr;
  LastPageGate last_page_gate{2 * kCacheTimeout};
};

// The session's user data must be a SessionState.
fuse_lowlevel_ops make_fuse_operations();

}  // namespace nsrebuild::mount
