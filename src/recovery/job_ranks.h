// Chooses the MDS ranks whose journals, tables and stray directories a job reads and repairs.
#pragma once

#include <vector>

#include "store/cluster.h"

namespace nsrebuild::recovery {

// Returns, ascending, the ranks that are in, and each stopped rank unless its journal is known to be empty.
// An MDS empties the journal when it stops a rank, but `ceph fs reset` only marks the rank as stopped.
std::vector<uint32_t> select_job_ranks(store::ObjectReader& reader, const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::recovery
