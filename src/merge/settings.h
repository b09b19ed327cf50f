// The inputs of a job other than the evidence. They are fixed when the job is created.
#pragma once

#include <cstdint>
#include <vector>

#include "base/serialize.h"

namespace nsrebuild::merge {

struct Settings {
  int64_t metadata_pool = -1;
  std::vector<int64_t> data_pools;  // The filesystem's first data pool is first.
  std::vector<uint32_t> ranks;      // The ranks that are "in", ascending.
  uint64_t pool_snap_sequence = 0;  // The highest snap_seq of any of the pools.
  bool prefer_dentries = false;
  bool infer_owners = false;
  NSREBUILD_FIELDS(metadata_pool, data_pools, ranks, pool_snap_sequence, prefer_dentries, infer_owners)
};

}  // namespace nsrebuild::merge
