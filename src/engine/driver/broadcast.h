// A small dataset that every task reads, as one run with a copy in each row of the grid. So no OSD serves
// more than one row. The log does not mention the copies: each run of the driver makes its own.
#pragma once

#include "engine/driver/partition.h"

namespace nsrebuild::engine {

bool should_broadcast(const std::vector<RunInfo>& runs, uint64_t task_count, const Capacity& capacity);

class Broadcast {
 public:
  // Reads `runs`, and writes the copies.
  Broadcast(const JobContext& context, std::vector<RunInfo> runs, std::shared_ptr<const HostGrid> grid);

  // Returns the copy for a task. `preferred_host` may be empty.
  const RunInfo& select_copy(std::string_view preferred_host, uint32_t task_index) const;

 private:
  std::shared_ptr<const HostGrid> grid_;
  std::vector<RunInfo> copies_;  // By row.
};

}  // namespace nsrebuild::engine
