// What the commands that read a committed plan share.
#pragma once

#include <memory>
#include <string>

#include "cli/command.h"

namespace nsrebuild::cli {

struct CommittedPlan {
  // Throws Error(kRefused) if the selected job does not exist or has no plan yet.
  explicit CommittedPlan(const CommonOptions& options);

  Connection connection;
  job::RecoveryJob job;
  std::unique_ptr<engine::DatasetReader> datasets;
};

std::map<int64_t, std::string> read_pool_names(const CommittedPlan& plan);

// Both throw Error(kUsage) for an invalid argument.
cephfs::InodeNumber parse_inode_argument(const std::string& text);
// Returns an absolute path without `.`, `..` or a trailing slash. A relative one starts at the root.
std::string normalize_path_argument(const std::string& path);

// Returns the inode at the normalized `path` in the repaired tree.
std::optional<cephfs::InodeNumber> find_repaired_inode(const CommittedPlan& plan, const std::string& path);

// Whether the damaged tree, the repaired tree or a finding has the normalized `path`.
bool is_known_path(const CommittedPlan& plan, const std::string& path);
// Normalizes `text`, which has either the path's bytes or the escaped form that the commands print.
std::string resolve_path_argument(const CommittedPlan& plan, const std::string& text);

// Returns the recoveries with losses that an MDS has served before the job of `plan` began, newest first. Its
// findings do not repeat theirs.
std::vector<job::RecoveryJob> list_earlier_jobs_with_losses(const CommittedPlan& plan);

}  // namespace nsrebuild::cli
