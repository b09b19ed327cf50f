// Tells a file's holes from data that the MDS removed after it last stored the file's dentry. Only a plan
// applies the journals, so a file of an old view may have been truncated or purged.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <span>

#include "cephfs/inode.h"
#include "store/cluster.h"
#include "store/object_store.h"

namespace nsrebuild::mount {

// Thread-safe.
class RemovedDataDetector {
 public:
  RemovedDataDetector(store::ObjectReader& store, store::FilesystemInfo filesystem)
      : store_(store), filesystem_(std::move(filesystem)) {}

  // Whether object 0 of `inode` is purged, or has seen a later truncation.
  bool is_first_object_superseded(const cephfs::Inode& inode) const;
  // `short_objects` are absent, or end before the size of `inode` says.
  bool is_data_removed(const cephfs::Inode& inode, std::span<const store::ObjectId> short_objects);

 private:
  struct LoggedRemovals {
    void add_journal_entry(std::string_view payload);

    absl::flat_hash_set<cephfs::InodeNumber> deleted_inodes;  // In a purge queue, or journaled without links.
  };

  const LoggedRemovals& load_logged_removals();

  store::ObjectReader& store_;
  store::FilesystemInfo filesystem_;
  std::mutex mutex_;
  std::optional<LoggedRemovals> logged_removals_;  // Read for the first hole.
};

}  // namespace nsrebuild::mount
