#include "engine/runs/sequence_scanner.h"

#include <algorithm>
#include <queue>
#include <utility>

#include "engine/range_set.h"

namespace nsrebuild::engine {
namespace {

bool is_large_block(const BlockInfo& info) { return info.raw_bytes > 1 << 20; }

// Joins consecutive runs of one sequence that share their boundary key. Only the ids give their order.
std::vector<RunSequence> join_continued_runs(std::vector<const RunInfo*> runs) {
  std::sort(runs.begin(), runs.end(),
            [](const RunInfo* left, const RunInfo* right) { return left->id < right->id; });
  std::vector<RunSequence> segments;
  const RunInfo* previous = nullptr;
  for (const RunInfo* run : runs) {
    if (previous == nullptr || previous->id + 1 != run->id || previous->keys.last != run->keys.first) {
      segments.emplace_back();
    }
    segments.back().push_back(run);
    previous = run;
  }
  return segments;
}

}  // namespace

std::vector<RunSequence> build_sequences(std::vector<const RunInfo*> runs, size_t min_sequence_count) {
  std::vector<RunSequence> segments = join_continued_runs(std::move(runs));
  std::stable_sort(segments.begin(), segments.end(), [](const RunSequence& left, const RunSequence& right) {
    return left.front()->keys.first < right.front()->keys.first;
  });
  std::vector<RunSequence> sequences;
  using SequenceEnd = std::pair<uint64_t, size_t>;  // A sequence's last key, and its index.
  std::priority_queue<SequenceEnd, std::vector<SequenceEnd>, std::greater<>> ends;
  for (const RunSequence& segment : segments) {
    size_t sequence_index = sequences.size();
    if (sequences.size() >= min_sequence_count && ends.top().first < segment.front()->keys.first) {
      sequence_index = ends.top().second;
      ends.pop();
    } else {
      sequences.emplace_back();
    }
    sequences[sequence_index].insert(sequences[sequence_index].end(), segment.begin(), segment.end());
    ends.emplace(segment.back()->keys.last, sequence_index);
  }
  return sequences;
}

bool KeySelection::overlaps_range(KeyRange other) const {
  if (!do_ranges_overlap(range, other)) return false;
  if (keys.empty()) return true;
  const auto found = std::lower_bound(keys.begin(), keys.end(), other.first);
  return found != keys.end() && *found <= other.last;
}

std::span<const BlockInfo> select_blocks(std::span<const BlockInfo> index, KeyRange range) {
  const auto begin = std::ranges::partition_point(
      index, [&](const BlockInfo& info) { return info.keys.last < range.first; });
  return {begin, std::partition_point(begin, index.end(),
                                      [&](const BlockInfo& info) { return info.keys.first <= range.last; })};
}

void SequenceScanner::invalidate() {
  is_valid_ = false;
  key_ = UINT64_MAX;
  records_ = {};
  block_.reset();
}

void SequenceScanner::load_deferred_payload() {
  needs_first_block_ = true;
  advance();
}

bool SequenceScanner::decode_next_block() {
  block_.reset();
  is_payload_deferred_ = false;
  for (skip_unselected_blocks(); fetched_count_ == 0; skip_unselected_blocks()) {
    if (blocks_.empty() && next_run_index_ == sequence_.size()) {
      invalidate();
      return false;
    }
    if (!blocks_.empty() && is_large_block(blocks_.front().info) && !needs_first_block_) {
      key_ = blocks_.front().info.keys.first;
      is_payload_deferred_ = key_ >= state_.selection.range.first;
      if (is_payload_deferred_) return false;
      needs_first_block_ = true;
    }
    state_.fetch_blocks();
  }
  const Block& next = blocks_.front();
  block_ = next.decoded;
  if (!block_) {
    block_ = std::make_shared<std::string>(decode_block(*next.run, next.info, *next.stored));
    if (state_.cache_use == CacheUse::kAddDecodedBlocks)
      state_.cache.insert_value({next.run->id, next.info.offset}, {.block = block_});
  }
  records_ = *block_;
  key_ = next.info.keys.first;
  block_last_key_ = next.info.keys.last;
  pop_block();
  return true;
}

void SequenceScanner::pop_block() {
  if (fetched_count_ > 0) {
    --fetched_count_;
    fetched_bytes_ -= blocks_.front().get_memory_bytes();
  }
  blocks_.pop_front();
}

void SequenceScanner::skip_unselected_blocks() {
  const uint64_t first_key = state_.selection.range.first;
  while (!blocks_.empty() && blocks_.front().info.keys.last < first_key) pop_block();
  while (next_run_index_ < sequence_.size() && sequence_[next_run_index_]->keys.last < first_key)
    ++next_run_index_;
}

void SequenceScanner::plan_reads(std::vector<RunRead>& reads) {
  skip_unselected_blocks();
  if (fetched_bytes_ > state_.readahead_bytes / 2) return;
  for (plan_block_reads(reads);
       fetched_count_ == blocks_.size() && fetched_bytes_ <= state_.readahead_bytes &&
       next_run_index_ < sequence_.size();
       plan_block_reads(reads)) {
    const RunInfo& run = *sequence_[next_run_index_++];
    if (!run.has_stored_index()) {
      add_blocks(run, run.blocks);
    } else if (const auto index = state_.cache.find_value({run.id, run.data_bytes}).index) {
      add_blocks(run, *index);
    } else {
      return plan_index_read(run, reads);
    }
  }
}

void SequenceScanner::plan_index_read(const RunInfo& run, std::vector<RunRead>& reads) {
  const auto on_data = [this, &run](std::string_view data) {
    const auto index = std::make_shared<const std::vector<BlockInfo>>(decode_index(run, data));
    state_.cache.insert_value({run.id, run.data_bytes}, {.index = index});
    add_blocks(run, *index);
  };
  reads.push_back({&run, {run.data_bytes, run.index_bytes}, on_data});
}

// The blocks that are not fetched yet all belong to one run.
void SequenceScanner::plan_block_reads(std::vector<RunRead>& reads) {
  const size_t first_read_index = reads.size();
  size_t read_begin = 0;
  while (fetched_count_ < blocks_.size() && fetched_bytes_ <= state_.readahead_bytes) {
    if (!std::exchange(needs_first_block_, false) && is_large_block(blocks_[fetched_count_].info)) return;
    Block& block = blocks_[fetched_count_++];
    BlockCache::Value cached = state_.cache.find_value({block.run->id, block.info.offset});
    block.decoded = std::move(cached.block);
    block.stored = std::move(cached.stored_block);
    fetched_bytes_ += block.get_memory_bytes();
    if (block.decoded || block.stored) continue;
    if (reads.size() == first_read_index ||
        block.info.offset > reads.back().bytes.offset + reads.back().bytes.length + state_.max_gap_bytes) {
      reads.push_back({block.run, {block.info.offset, 0}});
      read_begin = fetched_count_ - 1;
    }
    RunRead& read = reads.back();
    read.bytes.length = block.info.offset + block.info.stored_bytes - read.bytes.offset;
    read.on_data = [this, read_begin, end = fetched_count_, offset = read.bytes.offset](
                       std::string_view data) { fill_blocks(read_begin, end, offset, data); };
  }
}

void SequenceScanner::add_blocks(const RunInfo& run, std::span<const BlockInfo> index) {
  for (const BlockInfo& block : select_blocks(index, state_.selection.range)) {
    if (state_.selection.overlaps_range(block.keys)) blocks_.push_back({&run, block});
  }
}

void SequenceScanner::fill_blocks(size_t begin, size_t end, uint64_t offset, std::string_view data) {
  for (size_t index = begin; index < end; ++index) {
    Block& block = blocks_[index];
    if (block.decoded || block.stored) continue;
    block.stored =
        std::make_shared<std::string>(data.substr(block.info.offset - offset, block.info.stored_bytes));
    if (state_.cache_use == CacheUse::kAddStoredBlocks)
      state_.cache.insert_value({block.run->id, block.info.offset}, {.stored_block = block.stored});
  }
}

}  // namespace nsrebuild::engine
