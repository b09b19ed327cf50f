// The outline of a long journal: its events without their dirlumps, which are most of the bytes and of the
// work. Many tasks make it, so that the one task that must see the events in order has little to read.
// journal/journal-outlines.md has the measurements.
#pragma once

#include <set>

#include "engine/job.h"
#include "scan/lump_summary.h"
#include "scan/stream_reader.h"

namespace nsrebuild::scan {

// One record for each outlined object.
constexpr char kJournalOutlinesDataset[] = "journal_outlines";
// A journal with fewer objects takes one task less time than the further stages do.
constexpr size_t kMinOutlinedObjectCount = 16;

void register_outline_task(engine::TaskRegistry& registry);

// Outlines the objects that the survey of the clients has found, and returns the inodes of their journals.
// The PG versions must have been recorded before, so that a later write is detected.
std::set<cephfs::InodeNumber> outline_long_journals(engine::Coordinator& coordinator,
                                                    store::PoolId metadata_pool);

// `removed_lumps` is null if `payload` is the entry's own. Otherwise the event has passed check_metablob.
using OutlineHandler =
    std::function<void(cephfs::ByteRange entry, std::string_view payload, const LumpSummary* removed_lumps)>;

struct ParsedStream {
  std::vector<cephfs::ByteRange> lost_ranges;
  uint64_t entry_count = 0;
};

// Gives the entries and the result that a cephfs::JournalParser gives for the objects with the ascending
// `indexes`, which have the default size and the resilient format. It reads an object that has no outline.
ParsedStream parse_outlines(engine::TaskContext& context, const LogStream& stream,
                            std::span<const uint64_t> indexes, uint64_t start_position,
                            uint64_t write_position, const OutlineHandler& handler);

}  // namespace nsrebuild::scan
