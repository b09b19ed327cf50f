#include "engine/runs/prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "engine/runs/run_objects.h"
#include "engine/runs/scratch.h"
#include "store/hedging.h"

namespace nsrebuild::engine {
namespace {

constexpr std::chrono::milliseconds kReadHedgeDelay{500};

class Prefetcher {
 public:
  Prefetcher(const JobContext& context, PrefetchLimits limits, BlockCache& cache)
      : context_(context),
        max_gap_bytes_(kMaxGapBytes / context.runtime.get_data_scale()),
        max_run_bytes_(limits.run_bytes / context.runtime.get_data_scale()),
        free_bytes_(limits.total_bytes / context.runtime.get_data_scale()),
        free_index_bytes_(limits.total_bytes),
        cache_(cache) {}

  // Returns false if the run's index is unknown.
  bool select_run(const RunInfo& run, const KeySelection& keys) {
    const auto index = run.has_stored_index() ? cache_.find_value({run.id, run.data_bytes}).index : nullptr;
    if (run.has_stored_index() && !index) return false;
    const size_t old_count = blocks_.size();
    uint64_t bytes = 0;
    for (const BlockInfo& block : select_blocks(index ? *index : run.blocks, keys.range)) {
      if (!keys.overlaps_range(block.keys)) continue;
      const BlockCache::Value cached = cache_.find_value({run.id, block.offset});
      if (cached.block || cached.stored_block) continue;
      bytes += block.stored_bytes;
      if (bytes > std::min(max_run_bytes_, free_bytes_)) {
        blocks_.resize(old_count);
        return true;
      }
      blocks_.push_back({&run, block});
    }
    free_bytes_ -= bytes;
    return true;
  }

  void select_index(const RunInfo& run) {
    if (run.index_bytes > free_index_bytes_ || !selected_indexes_.insert(run.id).second) return;
    free_index_bytes_ -= run.index_bytes;
    const auto on_data = [this, &run](std::string_view data) {
      if (!has_valid_index(run, data)) return;
      cache_.insert_value({run.id, run.data_bytes},
                          {.index = std::make_shared<std::vector<BlockInfo>>(decode_index(run, data))});
    };
    reads_.push_back({&run, {run.data_bytes, run.index_bytes}, on_data});
  }

  void read_selection() {
    plan_block_reads();
    std::vector<store::ReadResult> results = read_runs(context_, reads_);
    for (size_t index = 0; index < results.size(); ++index) {
      const std::string data = std::move(results[index].data);
      if (data.size() == reads_[index].bytes.length) reads_[index].on_data(data);
    }
    reads_.clear();
    blocks_.clear();
  }

 private:
  struct Block {
    const RunInfo* run = nullptr;
    BlockInfo info;
  };

  // One read covers nearby blocks of an object, even if they belong to different runs.
  void plan_block_reads() {
    std::ranges::sort(blocks_, {},
                      [](const Block& block) { return std::pair(block.run->object_id, block.info.offset); });
    for (auto begin = blocks_.begin(), end = begin; begin != blocks_.end(); begin = end) {
      const uint64_t offset = begin->info.offset;
      uint64_t end_offset = offset;
      for (; end != blocks_.end() && end->run->object_id == begin->run->object_id &&
             end->info.offset <= end_offset + max_gap_bytes_;
           ++end) {
        end_offset = end->info.offset + end->info.stored_bytes;
      }
      const auto on_data = [this, blocks = std::span(begin, end), offset](std::string_view data) {
        for (const auto& [run, info] : blocks) {
          const std::string_view stored = data.substr(info.offset - offset, info.stored_bytes);
          if (has_valid_checksum(info, stored))
            cache_.insert_value({run->id, info.offset},
                                {.stored_block = std::make_shared<std::string>(stored)});
        }
      };
      reads_.push_back({begin->run, {offset, end_offset - offset}, on_data});
    }
  }

  const JobContext& context_;
  const uint64_t max_gap_bytes_;
  const uint64_t max_run_bytes_;
  uint64_t free_bytes_;
  uint64_t free_index_bytes_;  // An index has as many entries at any data scale.
  BlockCache& cache_;
  absl::flat_hash_set<RunId> selected_indexes_;
  std::vector<Block> blocks_;
  std::vector<RunRead> reads_;
};

// Each element of `requests` has the read of an object, and perhaps that of its copy.
std::vector<store::ReadResult> read_objects(const JobContext& context,
                                            std::vector<std::vector<store::ReadRequest>> requests) {
  if (std::ranges::all_of(requests, [](const auto& alternatives) { return alternatives.size() == 1; })) {
    std::vector<store::ReadRequest> batch;
    batch.reserve(requests.size());
    for (auto& alternatives : requests) batch.push_back(std::move(alternatives.front()));
    return context.store.read_batch(batch);
  }
  std::vector<store::ReadResult> results;
  for (auto& outcome : store::read_first_of(context.store, std::move(requests), {.delay = kReadHedgeDelay}))
    results.push_back(std::move(outcome.result));
  return results;
}

}  // namespace

std::vector<store::ReadResult> read_runs(const JobContext& context, std::span<const RunRead> reads) {
  if (reads.empty()) return {};
  std::vector<std::vector<store::ReadRequest>> requests;
  std::vector<size_t> read_indexes;  // By request.
  bool uses_scratch_pool = false;
  for (size_t index = 0; index < reads.size(); ++index) {
    const RunInfo& run = *reads[index].run;
    const JobContext run_context = context.replace_pool(run.scratch_pool);
    uses_scratch_pool |= run.scratch_pool != kNoPool;
    for (RunExtent& extent : map_run_bytes(run_context, run.object_id, reads[index].bytes)) {
      read_indexes.push_back(index);
      requests.push_back({{.object = std::move(extent.object), .data = extent.bytes}});
      if (run.copy_id != 0)
        requests.back().push_back({.object = get_run_object(run_context, run.copy_id), .data = extent.bytes});
    }
  }
  std::vector<store::ReadResult> extents =
      guard_scratch_access(uses_scratch_pool, [&] { return read_objects(context, std::move(requests)); });
  std::vector<store::ReadResult> results;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (read_indexes[index] == results.size()) {
      results.push_back(std::move(extents[index]));
    } else {
      results.back().data += std::exchange(extents[index].data, {});
    }
  }
  return results;
}

void prefetch_blocks(const JobContext& context, std::span<const RunSelection> selections,
                     PrefetchLimits limits, BlockCache& cache) {
  Prefetcher prefetcher(context, limits, cache);
  std::vector<std::pair<const RunInfo*, const KeySelection*>> runs_without_index;
  for (const auto& [runs, keys] : selections) {
    for (const RunInfo& run : runs) {
      if (!keys.overlaps_range(run.keys) || prefetcher.select_run(run, keys)) continue;
      prefetcher.select_index(run);
      runs_without_index.emplace_back(&run, &keys);
    }
  }
  prefetcher.read_selection();
  for (const auto& [run, keys] : runs_without_index) prefetcher.select_run(*run, *keys);
  prefetcher.read_selection();
}

}  // namespace nsrebuild::engine
