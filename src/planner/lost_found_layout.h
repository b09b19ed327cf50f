// The directories of lost+found. Each lost inode is linked at /lost+found/<reason>/<bucket>/, in the bucket
// that a hash of its number selects. So tasks fill the buckets independently of each other.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "audit/finding.h"
#include "cephfs/types.h"
#include "engine/task.h"

namespace nsrebuild::planner {

// Key: get_lost_inode_key(). LostInode.
constexpr std::string_view kLostInodesDataset = "lost_inodes";
uint64_t get_lost_inode_key(audit::Finding reason, cephfs::InodeNumber inode);
// The counter of the records of kLostInodesDataset with `reason`.
std::string get_lost_inode_counter(audit::Finding reason);

struct LostFoundDirectory {
  cephfs::InodeNumber inode = 0;
  cephfs::InodeNumber parent = 0;
  std::string path;
  bool is_new = false;
  NSREBUILD_FIELDS(inode, parent, path, is_new)
};

// A bucket is named by its own inode number, so it never collides with that of an earlier recovery.
struct LostReason {
  // More buckets are put into groups of this many, one level down. The margin to the size of a fragment is
  // for the buckets of other recoveries.
  static constexpr uint64_t kBucketsPerGroup = 1000;

  audit::Finding reason = audit::Finding::kNoBacktrace;
  LostFoundDirectory directory;
  cephfs::InodeNumber first_inode = 0;  // Of the buckets, which the groups follow.
  uint64_t bucket_count = 0;
  NSREBUILD_FIELDS(reason, directory, first_inode, bucket_count)

  uint64_t count_groups() const {
    return bucket_count > kBucketsPerGroup ? (bucket_count - 1) / kBucketsPerGroup + 1 : 0;
  }
  engine::KeyRange get_bucket_keys(uint64_t bucket_index) const;
  // Returns `directory` if there are no groups.
  LostFoundDirectory get_group(uint64_t bucket_index) const;
  LostFoundDirectory get_bucket(uint64_t bucket_index) const;
};

struct LostFoundLayout {
  LostFoundDirectory top;
  std::vector<LostReason> reasons;  // In key order.
  NSREBUILD_FIELDS(top, reasons)
};

// Chooses the directories for the lost inodes that `counters` of place_inodes report. New ones get numbers
// from `free_inodes`. It reads only the names of the top directory and of the reasons.
LostFoundLayout plan_lost_found(engine::DatasetReader& datasets, store::ObjectReader& reader,
                                store::PoolId metadata_pool, const std::map<std::string, uint64_t>& counters,
                                cephfs::InodeRange free_inodes);

}  // namespace nsrebuild::planner
