// Reads the blocks that several cursors or one lookup will need, in one round if their indexes are known.
#pragma once

#include "engine/runs/sequence_scanner.h"

namespace nsrebuild::engine {

// Transferring this many unneeded bytes costs less than one more read operation.
constexpr uint64_t kMaxGapBytes = 48 << 10;

// Returns the result of each read, and calls no RunRead::on_data.
std::vector<store::ReadResult> read_runs(const JobContext& context, std::span<const RunRead> reads);

struct RunSelection {
  std::span<const RunInfo> runs;
  KeySelection keys;
};

// Of stored bytes, before the division by the data scale.
struct PrefetchLimits {
  uint64_t total_bytes = 0;
  uint64_t run_bytes = UINT64_MAX;  // A run of which more is selected is left to the reader's readahead.
};

// Adds the selected blocks, and their indexes, to `cache`. It ignores damaged runs, which their reader
// reports.
void prefetch_blocks(const JobContext& context, std::span<const RunSelection> selections,
                     PrefetchLimits limits, BlockCache& cache);

}  // namespace nsrebuild::engine
