// The stored form of the log's entries, and the conversion of those of engine format 1.
#pragma once

#include "engine/state/catalog.h"

namespace nsrebuild::engine {

constexpr size_t kMaxLogBatchBytes = 512 << 10;  // A larger entry is a batch by itself.

// `entries` is the concatenation of `entry_count` serialized LogEntry values.
std::string encode_log_batch(uint64_t entry_count, std::string_view entries);

// Calls `apply_entry` for each entry, which must add it to `catalog`. Returns false if `stored` is corrupt.
bool decode_log_batch(std::string_view stored, const Catalog& catalog,
                      const std::function<void(const LogEntry&)>& apply_entry);

// Whether `stored` is intact, and has no other entry than a StageStarted. It does not decode the stage's
// tasks.
bool is_single_stage_start(std::string_view stored);

}  // namespace nsrebuild::engine
