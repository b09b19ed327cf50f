// Finds the inode at a path, before or after the repair, whether or not the plan is published.
#pragma once

#include <optional>
#include <string_view>

#include "cephfs/types.h"
#include "engine/task.h"

namespace nsrebuild::report {

enum class TreeVersion { kDamaged, kRepaired };

// `path` is absolute and normalized. Symlinks are not followed.
std::optional<cephfs::InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                   store::PoolId metadata_pool, std::string_view path,
                                                   TreeVersion version);

}  // namespace nsrebuild::report
