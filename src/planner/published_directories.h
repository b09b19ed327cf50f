// The directories whose repaired dirfrags a replaced job has stored, while the journals are still the old
// ones.
#pragma once

#include "base/dataset.h"

namespace nsrebuild::planner {

// Key: evidence::get_inode_key(inode). A key may be repeated.
constexpr Dataset<NoPayload> kPublishedDirectoriesDataset{"published_directories"};

}  // namespace nsrebuild::planner
