#include "engine/runs/run_reader.h"

#include <algorithm>

#include "engine/runs/prefetch.h"

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kMaxReadaheadBytes = 2 << 20;
// A lookup reads this many runs in parallel, even if their key ranges are disjoint.
constexpr size_t kLookupSequenceCount = 32;

// Merges sequences with a tournament tree of losers.
class MergeCursor final : public Cursor {
 public:
  // `cache` may be null.
  MergeCursor(JobContext context, SharedRuns runs, KeySelection selection, uint64_t memory_bytes,
              BlockCache* cache, CacheUse cache_use)
      : context_(std::move(context)),
        runs_(std::move(runs)),
        state_{selection, cache != nullptr ? *cache : empty_cache_, cache_use, 0,
               [this] { fetch_blocks(); }} {
    std::vector<const RunInfo*> selected_runs;
    for (const RunInfo& run : *runs_) {
      if (selection.overlaps_range(run.keys)) selected_runs.push_back(&run);
    }
    auto sequences =
        build_sequences(std::move(selected_runs), selection.keys.empty() ? 1 : kLookupSequenceCount);
    if (sequences.empty()) sequences.emplace_back();
    const uint64_t data_scale = context_.runtime.get_data_scale();
    state_.readahead_bytes = std::min(kMaxReadaheadBytes, memory_bytes / sequences.size()) / data_scale;
    state_.max_gap_bytes = kMaxGapBytes / data_scale;
    for (RunSequence& sequence : sequences)
      scanners_.push_back(std::make_unique<SequenceScanner>(std::move(sequence), state_));
    for (const auto& scanner : scanners_) scanner->advance();
    losers_.resize(scanners_.size());
    winner_ = build_tree(1);
    winner_.scanner->load_payload();
  }

  bool is_valid() const override { return winner_.scanner->is_valid(); }
  uint64_t get_key() const override { return winner_.key; }
  std::string_view get_payload() const override { return winner_.scanner->get_payload(); }

  void advance() override {
    advance_winner();
    winner_.scanner->load_payload();
  }

  void seek_forward(uint64_t key) override {
    state_.selection.range.first = std::max(state_.selection.range.first, key);
    while (is_valid() && winner_.key < key) advance_winner();
    winner_.scanner->load_payload();
  }

 private:
  struct Entry {
    uint64_t key = 0;
    SequenceScanner* scanner = nullptr;
    size_t leaf = 0;
  };

  void advance_winner() {
    Entry winner = winner_;
    winner.scanner->advance();
    winner.key = winner.scanner->get_key();
    for (size_t node = winner.leaf / 2; node > 0; node /= 2) {
      const Entry candidates[] = {winner, losers_[node]};
      const bool is_replaced = is_before(candidates[1], candidates[0]);
      winner = candidates[is_replaced];
      losers_[node] = candidates[!is_replaced];
    }
    winner_ = winner;
  }

  bool is_before(const Entry& left, const Entry& right) {
    if (left.key != right.key) [[likely]]
      return left.key < right.key;
    if (!left.scanner->is_valid() || !right.scanner->is_valid()) return left.scanner->is_valid();
    if (left.key < state_.selection.range.first) return false;  // seek_forward skips both.
    left.scanner->load_payload();
    right.scanner->load_payload();
    return left.scanner->get_payload() < right.scanner->get_payload();
  }

  // Returns the winner of the subtree at `node`. Nodes from scanners_.size() on are leaves.
  Entry build_tree(size_t node) {
    if (node >= scanners_.size()) {
      SequenceScanner* scanner = scanners_[node - scanners_.size()].get();
      return {scanner->get_key(), scanner, node};
    }
    Entry winner = build_tree(2 * node);
    losers_[node] = build_tree(2 * node + 1);
    if (is_before(losers_[node], winner)) std::swap(winner, losers_[node]);
    return winner;
  }

  void fetch_blocks() {
    std::vector<RunRead> reads;
    for (const auto& scanner : scanners_) scanner->plan_reads(reads);
    if (reads.empty()) return;
    std::vector<store::ReadResult> results = read_runs(context_, reads);
    for (size_t index = 0; index < reads.size(); ++index) {
      const store::ReadResult result = std::move(results[index]);
      if (!result.exists) throw_corrupt_run(*reads[index].run, "is missing");
      if (result.data.size() != reads[index].bytes.length)
        throw_corrupt_run(*reads[index].run, "is truncated");
      reads[index].on_data(result.data);
    }
  }

  const JobContext context_;
  const SharedRuns runs_;
  BlockCache empty_cache_{0};
  ScanState state_;
  std::vector<std::unique_ptr<SequenceScanner>> scanners_;
  std::vector<Entry> losers_;
  Entry winner_;
};

class RunTable : public Table {
 public:
  RunTable(JobContext context, SharedRuns runs, uint64_t memory_bytes, std::shared_ptr<BlockCache> cache)
      : context_(std::move(context)),
        runs_(std::move(runs)),
        readahead_bytes_(memory_bytes / 8),
        cache_(cache ? std::move(cache) : std::make_shared<BlockCache>(memory_bytes - readahead_bytes_)) {}

  void lookup_keys(std::span<const uint64_t> keys,
                   const std::function<void(uint64_t key, std::string_view payload)>& consume) override {
    if (keys.empty()) return;
    const RunSelection selection{*runs_, {{keys.front(), keys.back()}, keys}};
    // Decoding makes the prefetched blocks larger, and they must not evict one another then.
    prefetch_blocks(context_, {&selection, 1}, {.total_bytes = readahead_bytes_}, *cache_);
    MergeCursor cursor(context_, runs_, selection.keys, readahead_bytes_, cache_.get(),
                       CacheUse::kAddDecodedBlocks);
    for (const uint64_t key : keys) {
      for (cursor.seek_forward(key); cursor.is_valid() && cursor.get_key() == key; cursor.advance()) {
        consume(key, cursor.get_payload());
      }
    }
  }

 private:
  const JobContext context_;
  const SharedRuns runs_;
  const uint64_t readahead_bytes_;
  const std::shared_ptr<BlockCache> cache_;
};

}  // namespace

std::unique_ptr<Cursor> open_run_cursor(const JobContext& context, SharedRuns runs, KeyRange range,
                                        uint64_t memory_bytes, BlockCache* cache, CacheUse cache_use) {
  return std::make_unique<MergeCursor>(context, std::move(runs), KeySelection{range}, memory_bytes, cache,
                                       cache_use);
}

std::unique_ptr<Table> open_run_table(const JobContext& context, SharedRuns runs, uint64_t memory_bytes,
                                      std::shared_ptr<BlockCache> shared_cache) {
  return std::make_unique<RunTable>(context, std::move(runs), memory_bytes, std::move(shared_cache));
}

}  // namespace nsrebuild::engine
