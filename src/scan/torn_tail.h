// Tells the incomplete last entry that a crash leaves in a journal from damage.
#pragma once

#include <optional>

#include "cephfs/types.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

// If a crash explains the bytes of the log `inode` from `end_position`, the end of its last live entry, on,
// returns the stream offset after them. The MDS never acted on such bytes.
std::optional<uint64_t> find_torn_tail_end(store::ObjectReader& reader, store::PoolId metadata_pool,
                                           cephfs::InodeNumber inode, uint64_t object_size,
                                           uint64_t end_position);

}  // namespace nsrebuild::scan
