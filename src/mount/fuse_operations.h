// The translation between libfuse's low-level API and Filesystem. FUSE node ids are CephFS inode numbers,
// except for files that were reached by an obsolete name.
#pragma once

#define FUSE_USE_VERSION FUSE_MAKE_VERSION(3, 12)
#include <fuse_lowlevel.h>

#include "mount/filesystem.h"

namespace nsrebuild::mount {

// The session's user data must be a Filesystem.
fuse_lowlevel_ops make_fuse_operations();

}  // namespace nsrebuild::mount
