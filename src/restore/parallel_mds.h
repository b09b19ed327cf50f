// Overlaps the round trips to the MDS.
#pragma once

#include <functional>

#include "store/mds_client.h"

namespace nsrebuild::restore {

struct ParallelMds {
  const store::MdsClient& client;
  uint32_t thread_count = 1;
  std::function<bool()> should_stop;
  int64_t metadata_pool = -1;

  // Throws Error(kPaused) if should_stop() is true.
  void check_interruption() const;
  // Calls `action` for each index below `count`. After an exception it starts no other, and rethrows that.
  // Throws Error(kPaused) if the metadata pool is full before or after, since the results are then wrong.
  void for_each_index(size_t count, const std::function<void(size_t)>& action) const;
};

// Returns false, with a warning that names `path`, if the MDS refuses one of `calls` for its inode. An error
// of the session or the key is rethrown.
bool try_mds_calls(std::string_view path, const std::function<void()>& calls);

}  // namespace nsrebuild::restore
