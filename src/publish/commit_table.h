// The commits of published directories: one omap key per directory, in the job's RADOS namespace.
//
// A directory must not be committed before a changed directory below it. Depths are grouped into bands, which
// are committed deepest first. A band of several depths is small and has one object, so one atomic write
// orders all of its directories. A depth with many directories is a band of its own, with many objects.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "job/control.h"
#include "plan/plan.h"

namespace nsrebuild::publish {

constexpr uint64_t kDirectoriesPerShard = 10'000;

// Returns the bands, deepest first, for the numbers of planned directories by depth.
std::vector<job::CommitBand> make_commit_bands(const std::map<uint32_t, uint64_t>& directory_counts,
                                               uint64_t directories_per_shard = kDirectoriesPerShard);

// A dataset key that sorts directories by depth and then by shard.
uint64_t get_commit_key(uint32_t depth, cephfs::InodeNumber inode);
uint32_t get_commit_shard(const job::CommitBand& band, uint64_t commit_key);
// The commit keys of the shards from `first_shard` up to but excluding `end_shard`.
engine::KeyRange get_commit_key_range(const job::CommitBand& band, uint32_t first_shard, uint32_t end_shard);

// Stateless and thread-safe.
class CommitTable {
 public:
  CommitTable(store::ObjectStore& store, engine::JobLocation location);

  // Reads the current state: at most two round trips. True is final, unless `undo` starts, which makes every
  // directory unpublished at once. While it is false, any of the directory's planned objects, and any part of
  // one, may hold either its prior or its planned contents.
  // The commits of a retired job count if its writes have stayed.
  bool is_published(const plan::PlannedDirectory& directory) const;
  std::vector<bool> are_published(std::span<const plan::PlannedDirectory> directories) const;

  // Whether one of `bands` has a commit of `directory`. It needs no plan, and ignores the job's phase.
  bool is_committed(std::span<const job::CommitBand> bands, cephfs::InodeNumber directory) const;

  // One atomic, idempotent write.
  void commit_directories(const job::CommitBand& band, uint32_t shard,
                          std::span<const cephfs::InodeNumber> inodes) const;

 private:
  store::ObjectId get_shard_object(const job::CommitBand& band, uint32_t shard) const;

  store::ObjectStore* store_;
  engine::JobLocation location_;
};

}  // namespace nsrebuild::publish
