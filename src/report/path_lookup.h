// Finds the inode at a path, before or after the repair, whether or not the plan is published, and the
// path of an inode.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cephfs/types.h"
#include "engine/task.h"
#include "evidence/settings.h"

namespace nsrebuild::report {

enum class TreeVersion { kDamaged, kRepaired };

// `path` is absolute and normalized. Symlinks are not followed.
std::optional<cephfs::InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                   store::PoolId metadata_pool, std::string_view path,
                                                   TreeVersion version);
// Like find_path_inode for each of `paths`, with one read per dirfrag and depth.
std::vector<std::optional<cephfs::InodeNumber>> look_up_paths(engine::DatasetReader& plan,
                                                              store::ObjectReader& reader,
                                                              store::PoolId metadata_pool,
                                                              std::span<const std::string> paths,
                                                              TreeVersion version);

struct InodeLocation {
  cephfs::InodeNumber parent = 0;
  std::string path;
};

// Returns nullopt unless the backtraces in the repaired tree give a path that leads to `inode`.
std::optional<InodeLocation> find_inode_location(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                 const evidence::Settings& settings,
                                                 cephfs::InodeNumber inode, bool is_directory);
using InodeLocations = std::map<cephfs::InodeNumber, InodeLocation>;
// Like find_inode_location for each of `inodes`, with concurrent reads. `unconfirmed_inodes` receives the
// others whose backtrace is outside the stray directories.
InodeLocations find_inode_locations(engine::DatasetReader& plan, store::ObjectReader& reader,
                                    const evidence::Settings& settings, std::set<cephfs::InodeNumber> inodes,
                                    bool are_directories,
                                    std::set<cephfs::InodeNumber>* unconfirmed_inodes = nullptr);

// Returns the parent that the backtrace of `inode` names in the repaired tree, or 0 if it has none.
cephfs::InodeNumber find_backtrace_parent(engine::DatasetReader& plan, store::ObjectReader& reader,
                                          store::PoolId pool, cephfs::InodeNumber inode);

}  // namespace nsrebuild::report
