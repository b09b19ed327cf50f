// After `cephfs-journal-tool journal reset` or `ceph fs reset`, versions continue from the stored ones, below
// those of the discarded journal. Within one history, a later change always has a higher version.
#pragma once

#include "scan/log_reader.h"

namespace nsrebuild::scan {

// Returns the stream offset after the last contiguous entries that the stored dirfrags contradict, or 0. They
// do if an MDS has stored a change that is later than all of those entries, at a lower version.
uint64_t find_diverged_end(const LogReader& journal, store::ObjectReader& reader,
                           store::PoolId metadata_pool);

// For a journal that starts with a reset, returns the range of the earlier updates that are newer than their
// stored dirfrags, or nothing if there is none.
std::optional<cephfs::ByteRange> find_discarded_updates(const LogReader& journal, store::ObjectReader& reader,
                                                        store::PoolId metadata_pool);

}  // namespace nsrebuild::scan
