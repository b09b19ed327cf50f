// The outputs of one attempt: in-memory buffers that are sorted and spilled as runs.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "engine/range_set.h"
#include "engine/runs/run.h"

namespace nsrebuild::engine {

struct ScratchOutputs {
  std::vector<std::string> datasets;
  RunWriterOptions options;
};

class OutputSet {
 public:
  // `memory_bytes` bounds all buffers together, and the runs that are being written.
  OutputSet(const JobContext& context, uint64_t memory_bytes, RunWriterOptions options = {},
            ScratchOutputs scratch = {});
  ~OutputSet();

  // Lowers the bound of the constructor to `memory_bytes`, which must be at least a third of it.
  void limit_memory(uint64_t memory_bytes);
  // An output whose keys all lie in such ranges gets separate runs for ranges that are not adjacent. So it
  // overlaps no other attempt's.
  void add_task_range(KeyRange range) { task_keys_.add_range(range); }
  Output& get_output(std::string_view dataset);
  // Bypasses the buffers, for records that are already sorted. Each call starts a new sequence, which may
  // restart at a lower key. Exclusive with get_output.
  RunWriter& get_sorted_output(std::string_view dataset);
  // Makes every record durable, and returns the runs that were written since the last call.
  RunsByDataset flush_outputs();
  // Returns the size of the runs that were written since the last call because the buffers were full.
  uint64_t take_spilled_bytes() { return std::exchange(spilled_bytes_, 0); }

 private:
  class Buffer;

  RunWriter& select_writer(std::string_view dataset);
  // Accounts for an allocation of `bytes`, after spilling buffers until it fits.
  void reserve_memory(size_t bytes);
  // These two return the size of the runs that they finish.
  uint64_t spill_buffer(const std::string& dataset, Buffer& buffer);
  uint64_t finish_sequence(const std::string& dataset);

  const uint64_t write_buffer_bytes_;
  uint64_t buffer_limit_bytes_ = UINT64_MAX;
  uint64_t buffer_bytes_ = 0;
  uint64_t spilled_bytes_ = 0;
  RunWriter writer_;
  const std::vector<std::string> scratch_datasets_;
  RunWriter scratch_writer_;
  std::map<std::string, std::unique_ptr<Buffer>, std::less<>> buffers_;
  RangeSet task_keys_;
  std::string sorted_dataset_;
  RunsByDataset runs_;
};

}  // namespace nsrebuild::engine
