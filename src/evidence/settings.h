// The inputs of a job other than the evidence. They are fixed when the job is created.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/serialize.h"
#include "evidence/snap_ids.h"

namespace nsrebuild::evidence {

// What the monitors know of the filesystem's snapshots.
struct PoolSnapshots {
  bool may_have_clones = false;     // If not, the scan reads only the snap sets of whiteouts.
  std::vector<SnapRange> removed;   // From the OSD maps.
  SnapId forgotten_removal_id = 0;  // The highest id that was removed before the oldest of those maps, or 0.
  std::vector<uint32_t> removal_seconds;  // For each of `removed`, the time of the OSD map that lists it.
  NSREBUILD_FIELDS(may_have_clones, removed, forgotten_removal_id, removal_seconds)
};

struct Settings {
  int64_t metadata_pool = -1;
  std::vector<int64_t> data_pools;  // The filesystem's first data pool is first.
  std::vector<uint32_t> ranks;      // Every rank that has existed, ascending.
  uint64_t pool_snap_sequence = 0;  // The highest snap_seq of any of the pools.
  bool prefer_dentries = false;
  bool infer_owners = false;
  PoolSnapshots pool_snapshots;
  std::string filesystem_name;
  std::vector<uint32_t> inactive_ranks;  // Those of `ranks` that are not "in", ascending.
  // By id, the names of the pools that could be data pools but are not in the MDS map.
  std::map<int64_t, std::string> detached_pools;
  std::vector<uint32_t> incomplete_journal_ranks;  // The planner sets these from kIncompleteJournalsDataset.
  bool has_inline_data = false;  // The MDS map enables inline data, or the planner has found a file with it.
  // The planner sets it if a lost journal entry may have deleted a file that snapshots use. The MDS then
  // keeps object 0, and removes its data.
  bool may_have_emptied_files = false;
  uint64_t max_file_size = uint64_t{1} << 40;  // From the MDS map.
  NSREBUILD_FIELDS(metadata_pool, data_pools, ranks, pool_snap_sequence, prefer_dentries, infer_owners,
                   pool_snapshots, filesystem_name, inactive_ranks, detached_pools, incomplete_journal_ranks,
                   has_inline_data, may_have_emptied_files, max_file_size)
};

}  // namespace nsrebuild::evidence
