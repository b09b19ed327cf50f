// Finds the snapshots in which surviving dentries lead to a directory. It does not use snap realms.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <span>

#include "check/facts.h"

namespace nsrebuild::check {

class SnapshotVisibility {
 public:
  // The keys of `snapshots_dataset` are the ids of the snapshots that exist.
  SnapshotVisibility(engine::TaskContext& context, std::string_view snapshots_dataset);

  // Loads the directories with `keys` and their ancestors. It may unload the earlier ones.
  void load_directories(std::span<const uint64_t> keys);
  SnapIds list_snapshots(InodeNumber directory) const;

 private:
  struct Directory {
    std::vector<std::pair<InodeNumber, SnapRange>> parents;
    SnapIds own_snap_ids;
  };

  void discard_removed_snapshots(std::span<Directory* const> directories);

  std::unique_ptr<engine::RecordTable<InodeFacts>> facts_;
  std::unique_ptr<engine::Table> snapshots_;
  size_t max_directory_count_;
  absl::node_hash_map<InodeNumber, Directory> directories_;
};

}  // namespace nsrebuild::check
