// What the scan has counted, for a comparison with other sources. An OSD ends a listing or an omap read at a
// damaged block of its database without an error, so only a count shows the loss.
#pragma once

#include <string>

#include "base/dataset.h"
#include "base/serialize.h"

namespace nsrebuild::scan {

// A dirfrag with fewer head entries than its fnode counts.
struct IncompleteDirfrag {
  std::string name;
  uint64_t version = 0;
  uint64_t key_count = 0;
  NSREBUILD_FIELDS(name, version, key_count)
};

// Under get_manifest_key of the object.
constexpr Dataset<IncompleteDirfrag> kIncompleteDirfragsDataset{"incomplete_dirfrags"};
// The number of listed objects in a range of positions of one PG, under get_manifest_key of that range.
constexpr Dataset<uint64_t> kListedCountsDataset{"listed_counts"};

}  // namespace nsrebuild::scan
