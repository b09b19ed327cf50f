// Random access to the byte stream of a journal or purge queue.
#pragma once

#include "cephfs/journal.h"
#include "engine/task.h"
#include "store/osd_placement.h"

namespace nsrebuild::scan {

// The objects of one log.
struct LogStream {
  store::PoolId pool = -1;
  cephfs::InodeNumber inode = 0;
  uint64_t object_size = cephfs::kJournalObjectSize;
  NSREBUILD_FIELDS(pool, inode, object_size)

  store::ObjectId get_object(uint64_t index) const {
    return {pool, "", cephfs::format_object_name(inode, index)};
  }
  // False for the header, and for an object whose stream offsets could overflow.
  bool can_hold_entries(uint64_t index) const { return index != 0 && index < UINT64_MAX / object_size / 2; }
  // Returns the empty string if the host of the object's primary OSD is unknown.
  std::string find_host(const store::OsdPlacement& placement, uint64_t index) const;
};

// The result refers to `reader`.
cephfs::JournalParser::StreamReader make_stream_reader(store::ObjectReader& reader, const LogStream& stream);

// Passes the objects with the ascending `indexes` to `parser`, up to the stream offset `end_position`. Each
// object is on another OSD, so it reads as many at once as fit into half of the task's memory budget.
// Returns the stream offset after the last byte, or 0 if there is none.
uint64_t parse_stream_objects(engine::TaskContext& context, const LogStream& stream,
                              std::span<const uint64_t> indexes, cephfs::JournalParser& parser,
                              uint64_t end_position = UINT64_MAX);

// Passes the entries to `handler` that start in the object `index`, at or after the stream offset
// `begin_position`. The last one can end in any later object. Only the resilient format can be parsed in this
// way. The result is that of parse_stream_objects for the one object.
uint64_t parse_object_entries(engine::TaskContext& context, const LogStream& stream, uint64_t index,
                              const cephfs::JournalParser::EntryHandler& handler,
                              uint64_t begin_position = 0);

}  // namespace nsrebuild::scan
