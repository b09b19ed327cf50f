#include "mount/renamed_paths.h"

#include <filesystem>

#include "mount/change_marks.h"
#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

// Returns the ancestor of `path` that has `depth` components, or `path` itself. That of the root is empty.
std::string get_path_prefix(const std::string& path, size_t depth) {
  size_t length = 0;
  for (; depth > 0; --depth) length = path.find('/', length + 1);
  return path.substr(0, length);
}

}  // namespace

RenamedPaths::RenamedPaths(const job::RecoveryJob& job) : job_(job) {
  if (!has_directory_rename(job)) return;
  const job::Backend& backend = job.get_backend();
  const store::FilesystemInfo filesystem =
      backend.cluster.get_filesystem(job.get_parameters().filesystem_name);
  monitor_.emplace(backend,
                   job::JobSelector{filesystem.name, backend.cluster.get_pool(job.get_location().pool).name},
                   filesystem);
  monitor_->poll_job();
  if (!monitor_->is_closed() && monitor_->get_plan()) tree_.emplace(backend.store, *monitor_, filesystem);
}

// A rename keeps the parent, so an inode has the same ancestors in the plan.
std::optional<std::string> RenamedPaths::find_planned_path(const std::string& path) {
  if (!tree_) return std::nullopt;
  Tree& tree = tree_->get_repaired_tree();
  NodePtr node = tree.locate_inode(cephfs::kRootInode, true).value().node;
  std::vector<InodeNumber> inodes;  // Those of the components of `path`.
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    std::optional<Entry> entry;
    try {
      entry = tree.find_entry(node, name.native());
    } catch (const ErrnoError& error) {
      if (error.code().value() != EIO) throw;  // The dirfrag was lost after the plan.
    }
    if (!entry || !entry->node->directory) return std::nullopt;
    node = entry->node;
    inodes.push_back(node->inode);
  }
  if (inodes.empty()) return path;

  size_t matched_depth = 0;
  std::string prefix;
  const auto datasets = job_.get_engine_job().open_datasets();
  for (auto cursor = datasets->open_cursor(plan::kPlannedDirectoriesDataset, {});
       cursor->is_valid() && matched_depth < inodes.size(); cursor->advance()) {
    auto planned = cursor->get_record();
    planned.ancestors.insert(planned.ancestors.begin(), planned.inode);
    const auto mismatch =
        std::mismatch(inodes.begin(), inodes.end(), planned.ancestors.rbegin() + 1, planned.ancestors.rend());
    const size_t depth = mismatch.first - inodes.begin();
    if (depth > matched_depth) prefix = get_path_prefix(planned.path, matched_depth = depth);
  }
  // The rest has no planned directory, but its name may be the former name of one. No entry is named ".".
  return matched_depth == inodes.size() ? prefix : prefix + "/.";
}

std::optional<std::string> RenamedPaths::find_current_path(InodeNumber directory) {
  const std::optional<Entry> entry =
      tree_ ? tree_->get_repaired_tree().locate_inode(directory, true) : std::nullopt;
  if (!entry) return std::nullopt;
  std::string path;
  for (const Node* node = entry->node.get(); node->parent; node = node->parent.get())
    path.insert(0, "/" + node->name);
  return path.empty() ? "/" : path;
}

}  // namespace nsrebuild::mount
