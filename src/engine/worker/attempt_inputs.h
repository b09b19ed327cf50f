// The parameters and input runs of one attempt's task ranges. Not thread-safe.
#pragma once

#include "engine/protocol.h"
#include "engine/runs/run_reader.h"

namespace nsrebuild::engine {

class AttemptInputs {
 public:
  // The references must outlive this object. It holds at most `memory_bytes` of blocks.
  AttemptInputs(const JobContext& context, std::shared_ptr<const StageDescriptor> descriptor,
                const AttemptOrder& order, uint64_t memory_bytes);

  // Makes a task range the current one. Reads the small inputs of it and of the next ones together.
  void start_task_range(size_t index);
  std::string_view get_task_parameters() const { return inputs_[index_]->parameters; }

  // A second cursor on the same keys gets the blocks of the first from memory, unless `is_only_reader`.
  std::unique_ptr<Cursor> open_cursor(std::string_view dataset, KeyRange range, uint64_t memory_bytes,
                                      bool is_only_reader);
  std::unique_ptr<Table> open_table(std::string_view dataset, uint64_t memory_bytes,
                                    std::shared_ptr<BlockCache> shared_cache);

 private:
  struct DatasetRuns {
    SharedRuns runs;
    KeyRange range;  // The keys of which `runs` has all records.
  };

  DatasetRuns find_runs(std::string_view dataset) const;

  const JobContext& context_;
  const std::shared_ptr<const StageDescriptor> descriptor_;
  const std::vector<TaskRange>& task_ranges_;
  std::vector<std::shared_ptr<const TaskInput>> inputs_;
  size_t index_ = 0;
  size_t prefetched_count_ = 0;
  BlockCache cache_;
};

}  // namespace nsrebuild::engine
