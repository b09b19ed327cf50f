// Keeps each truncated file, whether or not it is open, until the kernel can be assumed to have applied its
// size: see OpenFile::find_untruncated_inode. FUSE does not report that. Thread-safe.
#pragma once

#include <deque>

#include "mount/node_table.h"
#include "mount/open_file.h"

namespace nsrebuild::mount {

// The kernel applies the size as soon as the truncating thread is scheduled.
constexpr std::chrono::seconds kTruncationDelay{2};

class TruncatedFiles {
 public:
  TruncatedFiles(NodeTable& nodes, engine::Runtime& runtime) : nodes_(nodes), runtime_(runtime) {}
  ~TruncatedFiles();

  void add_file(const NodePtr& node, std::shared_ptr<OpenFile> file);
  void finish_expired_truncations() { finish_truncations(runtime_.get_monotonic_time() - kTruncationDelay); }

 private:
  struct TruncatedFile {
    InodeNumber inode = 0;
    std::shared_ptr<OpenFile> file;
    engine::Duration added_at{};
  };

  void finish_truncations(engine::Duration latest_time);

  NodeTable& nodes_;
  engine::Runtime& runtime_;
  std::mutex mutex_;
  std::deque<TruncatedFile> files_;  // Oldest first.
};

}  // namespace nsrebuild::mount
