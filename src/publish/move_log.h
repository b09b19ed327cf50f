// The move log: a copy of each dentry that the plan removes from one dirfrag and inserts into another. The
// two writes are independent, so between them the filesystem has no copy. The log is in plain omap objects,
// so it survives damage to the plan's runs.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::publish {

struct DentryPosition {
  cephfs::InodeNumber directory = 0;
  cephfs::Frag frag;
  std::string omap_key;
  NSREBUILD_FIELDS(directory, frag, omap_key)
};

struct Move {
  std::optional<DentryPosition> source;  // Absent for some entries of lost+found that had no dentry.
  uint64_t source_version = 0;           // Of the inode in a primary head dentry.
  DentryPosition target;
  std::string planned_dentry;
  bool lacks_backtrace = false;  // The inode had no backtrace before the plan.
  // Set for remote and snapshot dentries, which move only between the fragments of one directory.
  std::optional<std::string> prior_target_header;
  // Further primary head dentries with source_version. Without `source`, one of them would win.
  std::vector<DentryPosition> tied_sources;
  // Set with prior_target_header, which only the last part of a change has. A publisher keeps this mtime.
  std::optional<uint64_t> prior_target_mtime_ns;
  static constexpr size_t kRequiredFieldCount = 6;
  NSREBUILD_FIELDS(source, source_version, target, planned_dentry, lacks_backtrace, prior_target_header,
                   tied_sources, prior_target_mtime_ns)
};

// Whether `move` puts an inode with a former name, but with no backtrace, into lost+found. Its journal record
// does not keep it in existence once the dirfrag of that name is written.
bool is_lost_without_backtrace(const Move& move);

void register_move_log_tasks(engine::TaskRegistry& registry);

// Requires a committed plan. Must return before the first planned object is written. Idempotent.
// With `is_plan_damaged`, it logs what is readable, and a removed primary dentry may be its own target.
void write_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                    const std::string& progress_label, bool is_plan_damaged = false);

// Restores corrupt or absent entries from the runs that write_move_log has left, as far as those are
// readable.
void rewrite_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                      const std::string& progress_label, uint64_t attempt);

// The objects of the move log. An object without moves does not exist.
std::vector<store::ObjectId> list_move_log_shards(const job::RecoveryJob& job);
// Those that any job at `location` may have.
std::vector<store::ObjectId> list_move_log_shards(const engine::JobLocation& location,
                                                  uint64_t max_count = UINT64_MAX);

// Returns where the primary head dentry of `inode` was, if the move log of `job` has it.
std::optional<DentryPosition> find_move_source(const job::RecoveryJob& job, cephfs::InodeNumber inode);

// Calls `consume` for each move in `shard` whose dentry is now at neither its source nor its target. A client
// may have renamed or removed a primary dentry after its move.
void for_each_unfinished_move(store::ObjectReader& reader, store::PoolId metadata_pool,
                              const store::ObjectId& shard, const std::function<void(const Move&)>& consume);

}  // namespace nsrebuild::publish
