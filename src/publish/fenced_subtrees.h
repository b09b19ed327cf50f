// Lists the directories that still refuse writes, for `status`.
#pragma once

#include <string>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::publish {

struct FencedDirectory {
  std::string path;
  bool includes_descendants = false;
  cephfs::InodeNumber inode = 0;
};

struct FencedDirectories {
  std::vector<FencedDirectory> directories;  // Sorted by path. None lies in another's fenced subtree.
  bool is_truncated = false;
};

// Examines the first `limit` unpublished directories of a committed plan.
FencedDirectories list_fenced_directories(const job::RecoveryJob& job, size_t limit);

}  // namespace nsrebuild::publish
