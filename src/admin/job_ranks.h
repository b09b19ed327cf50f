// Chooses the MDS ranks whose journals, tables and stray directories a job reads and repairs.
#pragma once

#include <vector>

#include "store/cluster.h"

namespace nsrebuild::admin {

// Returns the ranks from 0 to the highest one that is in or stopped, or has an object in the metadata pool.
// A recreated MDS map has only rank 0, and `ceph fs reset` marks ranks as stopped whatever their journals
// hold.
std::vector<uint32_t> select_job_ranks(store::ObjectReader& reader, const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::admin
