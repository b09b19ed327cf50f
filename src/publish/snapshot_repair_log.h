// The snapshot repair log: a copy of the planned dentries of each inode that gets a snapshot dentry. They are
// in several dirfrags, and the first write may remove the evidence for the others. Like the move log, it
// survives damage to the plan's runs.
#pragma once

#include "publish/move_log.h"

namespace nsrebuild::publish {

// An omap key whose prior or planned dentry links the inode.
struct PlannedDentry {
  DentryPosition position;
  std::optional<uint64_t> prior_hash;  // Of hash_stored_value.
  std::optional<std::string> planned;  // Set only if it links the inode.
  NSREBUILD_FIELDS(position, prior_hash, planned)

  cephfs::DentryKey parse_key() const { return cephfs::parse_dentry_key(position.omap_key).value(); }
};

struct ReplacedBacktrace {
  store::ObjectId object;
  uint64_t planned_hash = 0;  // Of hash_stored_value.
  NSREBUILD_FIELDS(object, planned_hash)
};

// Some or all of what a plan writes for one inode. Stored.
struct InodeRepair {
  cephfs::InodeNumber inode = 0;
  std::vector<PlannedDentry> dentries;
  std::vector<ReplacedBacktrace> backtraces;
  NSREBUILD_FIELDS(inode, dentries, backtraces)

  void add_part(InodeRepair part);
  bool has_snapshot_dentry() const;
};

uint64_t hash_stored_value(std::string_view value);

// Calls `consume` for each dentry and backtrace that `change` writes.
void for_each_repair_part(const plan::ObjectChange& change, const std::function<void(InodeRepair)>& consume);

void register_snapshot_repair_log_tasks(engine::TaskRegistry& registry);

// Requires a committed plan. Must return before the first planned object is written. Idempotent.
void write_snapshot_repair_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                               const std::string& progress_label);

// An object without entries does not exist.
std::vector<store::ObjectId> list_snapshot_repair_shards(const job::RecoveryJob& job);

void for_each_logged_repair(store::ObjectReader& reader, const store::ObjectId& shard,
                            const std::function<void(InodeRepair)>& consume);

}  // namespace nsrebuild::publish
