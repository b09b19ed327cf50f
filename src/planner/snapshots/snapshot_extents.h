// Reads from the snap sets and clones of a file's objects what its snapshots see of its data.
#pragma once

#include "rules/snapshots/snapshot_views.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

struct ExtentRequest {
  const rules::Resolution* file = nullptr;
  evidence::SnapIds snap_ids;  // If empty, nothing is read unless lists_clones is set.
  bool lists_clones = false;   // If set, the result has only the ids of the nonempty clones, and no extents.
};

// Returns one result for each request. Reads in batches of bounded size.
std::vector<rules::SnapshotFileSizes> read_data_extents(store::ObjectReader& reader,
                                                        std::span<const ExtentRequest> requests);

}  // namespace nsrebuild::planner
