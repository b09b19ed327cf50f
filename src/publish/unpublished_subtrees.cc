#include "publish/unpublished_subtrees.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "publish/commit_table.h"

namespace nsrebuild::publish {
namespace {

using plan::PlannedDirectory;

constexpr size_t kBatchSize = 1024;

// Stops once it has found more than `limit`.
std::vector<PlannedDirectory> find_unpublished_directories(const job::RecoveryJob& job, size_t limit) {
  const CommitTable table(job.get_store(), job.get_location());
  const auto datasets = job.get_engine_job().open_datasets();
  const auto cursor = datasets->open_cursor(plan::kPlannedDirectoriesDataset, {});
  std::vector<PlannedDirectory> unpublished;
  while (cursor->is_valid() && unpublished.size() <= limit) {
    std::vector<PlannedDirectory> batch;
    for (; cursor->is_valid() && batch.size() < kBatchSize; cursor->advance()) {
      auto directory = cursor->get_record();
      // Users can neither reach nor select a stray directory.
      if (directory.path.starts_with('/')) batch.push_back(std::move(directory));
    }
    const std::vector<bool> is_published = table.are_published(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!is_published[index]) unpublished.push_back(std::move(batch[index]));
    }
  }
  return unpublished;
}

}  // namespace

UnpublishedSubtrees list_unpublished_subtrees(const job::RecoveryJob& job, size_t limit) {
  std::vector<PlannedDirectory> unpublished = find_unpublished_directories(job, limit);
  UnpublishedSubtrees result{.is_truncated = unpublished.size() > limit};
  if (result.is_truncated) unpublished.resize(limit);

  absl::flat_hash_set<cephfs::InodeNumber> subtree_roots;
  for (const PlannedDirectory& directory : unpublished) {
    if (directory.is_rebuilt_or_moved) subtree_roots.insert(directory.inode);
  }
  for (PlannedDirectory& directory : unpublished) {
    if (std::none_of(directory.ancestors.begin(), directory.ancestors.end(),
                     [&](cephfs::InodeNumber ancestor) { return subtree_roots.contains(ancestor); })) {
      result.directories.push_back(
          {std::move(directory.path), directory.is_rebuilt_or_moved, directory.inode});
    }
  }
  std::sort(result.directories.begin(), result.directories.end(),
            [](const auto& left, const auto& right) { return left.path < right.path; });
  return result;
}

}  // namespace nsrebuild::publish
