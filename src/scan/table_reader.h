// Reads the inode tables and the snap table. Both functions throw Error(kRefused) for a newer encoding.
#pragma once

#include <optional>
#include <vector>

#include "evidence/records.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

std::vector<evidence::InodeTableReport> read_inode_tables(store::ObjectReader& reader,
                                                          store::PoolId metadata_pool,
                                                          const std::vector<cephfs::Rank>& ranks);

// Returns nothing if it is missing or corrupt.
std::optional<cephfs::SnapTable> read_snap_table(store::ObjectReader& reader, store::PoolId metadata_pool);

}  // namespace nsrebuild::scan
