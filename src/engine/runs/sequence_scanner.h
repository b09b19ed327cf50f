// Reads one sequence: runs whose concatenation is sorted.
//
// A scanner does no I/O. It describes the reads that it needs, so that a cursor can issue those of all its
// scanners as one batch. A large block is read only once its first record is needed, because a cursor may
// have hundreds of scanners.
#pragma once

#include <deque>
#include <functional>
#include <span>

#include "engine/runs/block_cache.h"

namespace nsrebuild::engine {

using RunSequence = std::vector<const RunInfo*>;

// Arranges `runs` into the fewest sequences, but at least `min_sequence_count` if there are that many runs.
std::vector<RunSequence> build_sequences(std::vector<const RunInfo*> runs, size_t min_sequence_count = 1);

// The keys that a cursor has yet to return.
struct KeySelection {
  KeyRange range;
  std::span<const uint64_t> keys;  // If not empty, only blocks that may hold one of these keys are read.

  bool overlaps_range(KeyRange other) const;
};

// The blocks of `index` that overlap `range`.
std::span<const BlockInfo> select_blocks(std::span<const BlockInfo> index, KeyRange range);

struct RunRead {
  const RunInfo* run = nullptr;
  store::ByteRange bytes;
  std::function<void(std::string_view data)> on_data;
};

// State that the scanners of one cursor share.
struct ScanState {
  KeySelection selection;
  BlockCache& cache;
  CacheUse cache_use = CacheUse::kFindOnly;
  uint64_t readahead_bytes = 0;  // Per scanner.
  // Calls plan_reads on every scanner, and completes the reads.
  std::function<void()> fetch_blocks;
  uint64_t max_gap_bytes = 0;  // The most unneeded bytes that a read may include.
};

class SequenceScanner {
 public:
  // The scanner starts before its first record.
  SequenceScanner(RunSequence sequence, ScanState& state) : sequence_(std::move(sequence)), state_(state) {}

  bool is_valid() const { return is_valid_; }
  uint64_t get_key() const { return key_; }                  // UINT64_MAX if the scanner is not valid.
  std::string_view get_payload() const { return payload_; }  // After load_payload.

  // The key must be in the selection's range.
  void load_payload() {
    if (is_payload_deferred_) [[unlikely]]
      load_deferred_payload();
  }

  // Moves to the next record in the selection's range.
  void advance() {
    if (block_last_key_ < state_.selection.range.first) records_ = {};
    do {
      if (records_.empty() && !decode_next_block()) return;
      key_ += consume_varint(records_);
      const size_t payload_bytes = consume_varint(records_);
      payload_ = {records_.data(), payload_bytes};
      records_.remove_prefix(payload_bytes);
    } while (key_ < state_.selection.range.first);
    if (key_ > state_.selection.range.last) invalidate();
    // With many sequences, a block has left the CPU's cache before its last records are read.
    __builtin_prefetch(records_.data());
    __builtin_prefetch(records_.data() + 64);
  }

  // Appends reads if less than half of the readahead is buffered. They must complete before the next call.
  void plan_reads(std::vector<RunRead>& reads);

 private:
  struct Block {
    const RunInfo* run = nullptr;
    BlockInfo info;
    std::shared_ptr<const std::string> stored;
    std::shared_ptr<const std::string> decoded;  // Set instead of `stored` after a cache hit.

    uint64_t get_memory_bytes() const { return decoded ? info.raw_bytes : info.stored_bytes; }
  };

  void invalidate();
  void load_deferred_payload();
  // Returns false if the scanner has become invalid, or has deferred the payload of the block's first record.
  bool decode_next_block();
  void pop_block();
  void skip_unselected_blocks();
  void plan_index_read(const RunInfo& run, std::vector<RunRead>& reads);
  void plan_block_reads(std::vector<RunRead>& reads);
  void add_blocks(const RunInfo& run, std::span<const BlockInfo> index);
  // Fills blocks_[begin, end) from `data`, which starts at `offset` of their object.
  void fill_blocks(size_t begin, size_t end, uint64_t offset, std::string_view data);

  const RunSequence sequence_;
  ScanState& state_;
  size_t next_run_index_ = 0;
  std::deque<Block> blocks_;  // Selected blocks that are not decoded yet. The first fetched_count_ have data.
  size_t fetched_count_ = 0;
  uint64_t fetched_bytes_ = 0;

  std::shared_ptr<const std::string> block_;
  uint64_t block_last_key_ = 0;
  std::string_view records_;  // The unread rest of block_.
  uint64_t key_ = 0;
  std::string_view payload_;
  bool is_valid_ = true;
  bool is_payload_deferred_ = false;
  bool needs_first_block_ = false;  // The next reads include blocks_.front(), even if it is large.
};

}  // namespace nsrebuild::engine
