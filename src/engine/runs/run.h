// A run: immutable sorted records, as zstd-compressed blocks. A large run is one object, which ends with the
// index of its blocks. A small run shares an object with others, and its index is in its RunInfo.
//
// RunInfo has the index or its checksum, and the index has the checksum of each block. So a reader detects a
// damaged, truncated or substituted object.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "engine/runs/run_placement.h"

namespace nsrebuild::engine {

using RunId = uint64_t;

// The offsets in a run have 32 bits.
constexpr size_t kMaxPayloadBytes = size_t{3} << 30;
constexpr size_t kMaxColumnBlockBytes = 256 << 10;
constexpr size_t kMaxRunBytes = 8 << 20;

struct BlockInfo {
  KeyRange keys;
  uint32_t offset = 0;  // In the object.
  uint32_t stored_bytes = 0;
  uint32_t raw_bytes = 0;
  uint64_t checksum = 0;
  NSREBUILD_FIELDS(keys, offset, stored_bytes, raw_bytes, checksum)
};

struct RunInfo {
  RunId id = 0;
  KeyRange keys;
  uint64_t record_count = 0;
  uint32_t data_bytes = 0;
  uint32_t index_bytes = 0;  // 0 if `blocks` has the index.
  uint64_t index_checksum = 0;
  uint64_t object_id = 0;
  uint64_t copy_id = 0;  // See ObjectLocation.
  uint32_t origin = 0;   // compute_origin of the host that wrote it.
  std::vector<BlockInfo> blocks;
  store::PoolId scratch_pool = kNoPool;  // Set if its objects are not in the job's pool.
  NSREBUILD_FIELDS(id, keys, record_count, data_bytes, index_bytes, index_checksum, object_id, copy_id,
                   origin, blocks, scratch_pool)

  bool has_stored_index() const { return index_bytes != 0; }
  uint64_t get_stored_bytes() const { return uint64_t{data_bytes} + index_bytes; }
  uint64_t get_end_offset() const {
    return get_stored_bytes() + (blocks.empty() ? 0 : blocks.front().offset);
  }
};

using RunsByDataset = std::map<std::string, std::vector<RunInfo>, std::less<>>;

class CorruptRunError : public Error {
 public:
  CorruptRunError(const std::string& message, RunId run_id) : Error(message), run_id_(run_id) {}
  RunId get_run_id() const { return run_id_; }

 private:
  RunId run_id_;
};

[[noreturn]] void throw_corrupt_run(const RunInfo& run, std::string_view problem);
bool has_valid_index(const RunInfo& run, std::string_view stored);
bool has_valid_checksum(const BlockInfo& block, std::string_view stored);
std::vector<BlockInfo> decode_index(const RunInfo& run, std::string_view stored);
// A decoded block is a sequence of (varint key delta, varint payload length, payload), from block.keys.first.
std::string decode_block(const RunInfo& run, const BlockInfo& block, std::string_view stored);

struct RunWriterOptions {
  RunPlacement placement;
  // Records under any keys are going to be read in this many equal parts of the key space.
  uint64_t column_count = 1;
  // How many index entries the writer may put into RunInfo in all, besides those of the smallest runs.
  uint64_t inline_index_budget = 128;
  // The writer makes second copies of at most this many bytes in all.
  uint64_t copy_budget_bytes = 0;
  store::PoolId scratch_pool = kNoPool;
};

// Writes sequences of sorted records as runs, and buffers about `buffer_bytes` of them. A run may take
// several writes, because the coordinator's memory grows with the number of runs. A sequence has consecutive
// run ids.
class RunWriter {
 public:
  RunWriter(const JobContext& context, size_t buffer_bytes, RunWriterOptions options = {});

  // Announces the next sequence. If it has the keys of most columns, it gets one block per column: each of
  // its readers then needs one block, and its index is small enough for RunInfo.
  void start_sequence(KeyRange keys, uint64_t raw_bytes);
  void append_record(uint64_t key, std::string_view payload);
  // The next record starts a new run of the same sequence.
  void finish_run();
  // Returns the runs of the records since the last call. They are durable after flush_writes.
  std::vector<RunInfo> finish_sequence();
  void flush_writes();
  // Sets the ids of the objects of those `runs` that flush_writes has written since the last call.
  void locate_runs(RunsByDataset& runs);
  // Returns the objects that flush_writes would write.
  std::vector<RunPlacement::Object> take_objects();

 private:
  void finish_block();
  std::vector<ObjectLocation> write_objects(std::vector<RunPlacement::Object> objects) const;
  // Writes run_data_, and keeps the run open.
  void write_run_part();
  // Adds run_data_ to shared_data_ or to objects_, and sets the fields of `run` that locate it.
  void store_run(RunInfo& run);

  const JobContext context_;  // With the pool of the runs.
  const size_t buffer_bytes_;
  const size_t max_run_bytes_;
  RunWriterOptions options_;
  size_t max_block_bytes_;
  uint64_t column_count_ = 1;              // Of the current sequence.
  uint64_t column_last_key_ = UINT64_MAX;  // Of the current block.
  std::string block_;                      // Only the first block_bytes_ are in use.
  size_t block_bytes_ = 0;
  KeyRange block_keys_;
  uint64_t run_object_id_ = 0;  // Set if run_offset_ is not 0.
  size_t run_offset_ = 0;       // Of run_data_. The run's earlier bytes are written.
  std::string run_data_;
  std::vector<BlockInfo> run_index_;
  uint64_t run_record_count_ = 0;
  std::vector<RunInfo> sequence_;
  uint64_t shared_object_id_ = 0;
  std::string shared_data_;  // The small runs since the last flush.
  std::vector<RunPlacement::Object> objects_;
  std::map<uint64_t, ObjectLocation> locations_;  // By the id that was chosen first.
  size_t write_bytes_ = 0;
};

}  // namespace nsrebuild::engine
