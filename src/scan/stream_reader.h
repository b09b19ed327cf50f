// Random access to the byte stream of a journal or purge queue.
#pragma once

#include "cephfs/journal.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

// The result refers to `reader`.
cephfs::JournalParser::StreamReader make_stream_reader(store::ObjectReader& reader,
                                                       store::PoolId metadata_pool, cephfs::InodeNumber inode,
                                                       uint64_t object_size);

// Passes the objects with the ascending `indexes` to `parser`. Each object is on another OSD, so it reads as
// many at once as fit into half of `memory_budget` bytes, and at least 2.
void parse_stream_objects(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::InodeNumber inode,
                          uint64_t object_size, std::span<const uint64_t> indexes, uint64_t memory_budget,
                          cephfs::JournalParser& parser);

}  // namespace nsrebuild::scan
