// Lists the directories that still refuse writes, for `status`.
#pragma once

#include <string>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::publish {

struct UnpublishedSubtree {
  std::string path;
  bool includes_descendants = false;
  cephfs::InodeNumber inode = 0;
};

struct UnpublishedSubtrees {
  std::vector<UnpublishedSubtree> directories;  // Sorted by path. None lies in another's fenced subtree.
  bool is_truncated = false;
};

// Examines the first `limit` unpublished directories of a committed plan.
UnpublishedSubtrees list_unpublished_subtrees(const job::RecoveryJob& job, size_t limit);

}  // namespace nsrebuild::publish
