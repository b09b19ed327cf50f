// Cursors and tables over a set of runs.
#pragma once

#include <memory>

#include "engine/runs/block_cache.h"

namespace nsrebuild::engine {

using SharedRuns = std::shared_ptr<const std::vector<RunInfo>>;

// `memory_bytes` bounds the readahead. Each sequence also holds one decoded block. `cache` may be null;
// otherwise it must outlive the cursor.
std::unique_ptr<Cursor> open_run_cursor(const JobContext& context, SharedRuns runs, KeyRange range,
                                        uint64_t memory_bytes, BlockCache* cache = nullptr,
                                        CacheUse cache_use = CacheUse::kFindOnly);
// `memory_bytes` bounds the readahead and the table's cache. With `shared_cache`, the table has none of its
// own.
std::unique_ptr<Table> open_run_table(const JobContext& context, SharedRuns runs, uint64_t memory_bytes,
                                      std::shared_ptr<BlockCache> shared_cache = nullptr);

}  // namespace nsrebuild::engine
