// Random access to the byte stream of a journal or purge queue.
#pragma once

#include "cephfs/journal.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

// The result refers to `reader`.
cephfs::JournalParser::StreamReader make_stream_reader(store::ObjectReader& reader,
                                                       store::PoolId metadata_pool, cephfs::InodeNumber inode,
                                                       uint64_t object_size);

}  // namespace nsrebuild::scan
