// After `cephfs-journal-tool journal reset` or `ceph fs reset`, versions continue from the stored ones, below
// those of the discarded journal. Within one history, a later change always has a higher version.
#pragma once

#include "scan/log_reader.h"

namespace nsrebuild::scan {

struct ContiguousEntries {
  uint64_t end_position = 0;  // The stream offset after the last entry.
  cephfs::Time last_stamp;
  NSREBUILD_FIELDS(end_position, last_stamp)
  bool operator==(const ContiguousEntries&) const = default;
};

// Key: the rank. Each result of find_diverged_entries. A job's writes can raise the versions that
// contradicted the entries, so the job stores the results for its successors.
constexpr Dataset<ContiguousEntries> kDivergedEntriesDataset{"diverged_entries"};

// Returns the last contiguous entries that are in `earlier_results`, or that the stored dirfrags contradict.
// They do if an MDS has stored a change that is later than all of those entries, at a lower version.
std::optional<ContiguousEntries> find_diverged_entries(const LogReader& journal, store::ObjectReader& reader,
                                                       store::PoolId metadata_pool,
                                                       std::span<const ContiguousEntries> earlier_results);

// For a journal that starts with a reset or without a subtree map, returns the range of the earlier updates
// that are newer than their stored dirfrags, or nothing if there is none.
std::optional<cephfs::ByteRange> find_discarded_updates(const LogReader& journal, store::ObjectReader& reader,
                                                        store::PoolId metadata_pool, bool is_reset);

}  // namespace nsrebuild::scan
