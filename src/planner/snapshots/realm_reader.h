// Finds the snapshots that include a directory, by following its links from before the repair.
#pragma once

#include <absl/container/node_hash_map.h>

#include "engine/task.h"
#include "planner/ancestry.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::planner {

class RealmReader {
 public:
  // `max_first`: see rules::SnapshotHistory.
  RealmReader(engine::DatasetReader& reader, uint64_t memory_budget, cephfs::SnapId max_first);

  // Invalidates earlier results.
  void load_realms(std::vector<cephfs::InodeNumber> directories);
  // A directory that is not loaded has no snapshots.
  const rules::Realm& get_realm(cephfs::InodeNumber directory) const;
  // See rules::SnapshotContext::may_be_below.
  bool may_be_below(cephfs::InodeNumber directory, cephfs::InodeNumber ancestor, cephfs::SnapId id) const;

 private:
  struct Node {
    rules::RealmRecord record;
    bool exists = false;
    bool is_unlinked = false;  // A complete journal or a dirfrag records the removal of its head dentry.
    rules::Realm realm;
  };

  evidence::SnapRange get_dentry_range(const rules::RealmLink& link) const;
  void read_nodes(std::span<const cephfs::InodeNumber> directories);
  void discard_removed_snapshots(std::span<const cephfs::InodeNumber> directories);
  void propagate_snapshots(std::vector<cephfs::InodeNumber> directories);
  // Returns whether the node's snapshots have changed.
  bool update_realm(Node& node) const;

  engine::DatasetReader& reader_;
  uint64_t memory_budget_;
  cephfs::SnapId max_first_;
  uint64_t cached_bytes_ = 0;
  // They are opened on first use, so a filesystem without snapshots reads none of them.
  std::unique_ptr<engine::RecordTable<DirectoryRow>> rows_;
  std::unique_ptr<engine::RecordTable<DirectoryRow>> revised_rows_;
  std::unique_ptr<engine::RecordTable<rules::RealmRecord>> records_;
  std::unique_ptr<engine::Table> snapshots_;
  absl::node_hash_map<cephfs::InodeNumber, Node> nodes_;
};

}  // namespace nsrebuild::planner
