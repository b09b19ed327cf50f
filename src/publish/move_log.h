// The move log: a copy of each plan::Move. It is in plain omap objects, so it survives damage to the plan's
// runs, and it is complete before the first planned object is written.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "job/recovery_job.h"
#include "plan/moves.h"

namespace nsrebuild::publish {

// The objects of the move log. An object without moves does not exist.
std::vector<store::ObjectId> list_move_log_shards(const job::RecoveryJob& job);

// Each object has a contiguous range of the moves' keys, so a task writes to few of them.
uint64_t count_move_log_shards(const job::RecoveryJob& job);

// Stores moves in the order of their keys. Idempotent.
class MoveLogWriter {
 public:
  MoveLogWriter(store::ObjectStore& store, engine::JobLocation location, uint64_t shard_count)
      : store_(store), location_(std::move(location)), shard_count_(shard_count) {}

  void add_move(const plan::IdentifiedMove& move);
  void flush_moves();

 private:
  store::ObjectStore& store_;
  const engine::JobLocation location_;
  const uint64_t shard_count_;
  store::WriteRequest request_;
  size_t request_bytes_ = 0;
};

// Returns where the primary head dentry of `inode` was, if the move log of `job` has it.
std::optional<plan::DentryPosition> find_move_source(const job::RecoveryJob& job, cephfs::InodeNumber inode);

// Calls `consume` for each move in `shard` whose dentry is now neither at its target nor at all of its
// sources. A client may have renamed or removed a primary dentry after its move.
void for_each_unfinished_move(store::ObjectReader& reader, store::PoolId metadata_pool,
                              const store::ObjectId& shard,
                              const std::function<void(const plan::Move&)>& consume);

}  // namespace nsrebuild::publish
