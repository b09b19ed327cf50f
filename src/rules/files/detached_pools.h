// Finds the data pools that the filesystem uses although its MDS map lacks them. The scan did not read them.
#pragma once

#include <optional>

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

struct DetachedPoolUse {
  int64_t pool = -1;
  bool is_directory = false;  // A directory has no object in the pool that its layout names.
};

// Returns the pool of `settings.detached_pools` that the inode's newest layout or backtrace names, unless
// other evidence shows that pool id to be corrupt.
std::optional<DetachedPoolUse> find_detached_pool(const InodeEvidence& evidence, const Settings& settings);

}  // namespace nsrebuild::rules
