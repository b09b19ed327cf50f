// Writes path requests. One directory can have millions, which one task would serve alone under its key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/task.h"
#include "planner/records.h"

namespace nsrebuild::planner {

class PathRequestWriter {
 public:
  explicit PathRequestWriter(engine::TaskContext& context) : context_(context) {}

  // From now on, a directory's requests after the first few go to kSpreadRequestsDataset, which the stage
  // must have as an output. No result depends on which dataset has a request.
  void enable_spreading() { is_spreading_ = true; }
  void write_request(InodeNumber directory, const PathRequest& request);

 private:
  engine::TaskContext& context_;
  bool is_spreading_ = false;
  absl::flat_hash_map<InodeNumber, size_t> request_counts_;  // Of recent directories.
};

}  // namespace nsrebuild::planner
