#include "mount/truncated_files.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace nsrebuild::mount {

TruncatedFiles::~TruncatedFiles() {
  try {
    finish_truncations(engine::Duration::max());
  } catch (const std::exception& error) {
    spdlog::warn("a truncation is stored, and the next writing mount or the reopening cuts its objects: {}",
                 error.what());
  }
}

void TruncatedFiles::add_file(const NodePtr& node, std::shared_ptr<OpenFile> file) {
  // Without the reference, the inode could get a second OpenFile, whose writes this one would cut.
  nodes_.update_node(node, 1);
  const std::lock_guard lock(mutex_);
  files_.push_back({node->inode, std::move(file), runtime_.get_monotonic_time()});
}

void TruncatedFiles::finish_truncations(engine::Duration latest_time) {
  for (std::unique_lock lock(mutex_); !files_.empty() && files_.front().added_at <= latest_time;
       lock.lock()) {
    const TruncatedFile truncated = std::move(files_.front());
    files_.pop_front();
    lock.unlock();
    const absl::Cleanup release_reference = [&] { nodes_.release_references(truncated.inode, 1); };
    truncated.file->finish_truncation(latest_time);
  }
}

}  // namespace nsrebuild::mount
