// Converts between the paths of a plan and those that the mount shows, which may have renamed a directory
// since.
#pragma once

#include "mount/mounted_tree.h"

namespace nsrebuild::mount {

class RenamedPaths {
 public:
  explicit RenamedPaths(const job::RecoveryJob& job);

  // Returns the path by which the plan selects the planned directories at, below and above `path`. Returns
  // std::nullopt if no directory was renamed, or the repaired tree has no directory at `path` now.
  std::optional<std::string> find_planned_path(const std::string& path);
  // Returns std::nullopt if no directory was renamed, or the repaired tree lacks `directory`.
  std::optional<std::string> find_current_path(InodeNumber directory);

 private:
  job::RecoveryJob job_;
  std::optional<JobMonitor> monitor_;
  std::optional<MountedTree> tree_;  // Set if a directory was renamed.
};

}  // namespace nsrebuild::mount
