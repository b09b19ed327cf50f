// Cursors and tables over a set of runs.
#pragma once

#include <memory>

#include "engine/run.h"

namespace nsrebuild::engine {

using SharedRuns = std::shared_ptr<const std::vector<RunInfo>>;

// `memory_bytes` bounds the readahead, and a table's cache. Each chain also holds one decoded block.
std::unique_ptr<Cursor> open_run_cursor(const JobContext& context, SharedRuns runs, KeyRange range,
                                        uint64_t memory_bytes);
std::unique_ptr<Table> open_run_table(const JobContext& context, SharedRuns runs, uint64_t memory_bytes);

}  // namespace nsrebuild::engine
