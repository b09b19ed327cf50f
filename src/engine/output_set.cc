#include "engine/output_set.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <utility>

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kMaxRunBytes = 8 << 20;
constexpr uint64_t kMaxChunkBytes = 64 << 10;
constexpr size_t kPrefetchDistance = 8;

// A record in a chunk. It may be unaligned, and is followed by its payload.
struct [[gnu::packed]] RecordHeader {
  uint64_t key;
  uint32_t payload_bytes;
};

struct SortEntry {
  uint64_t key;
  const RecordHeader* record;

  std::string_view get_payload() const {
    return {reinterpret_cast<const char*>(record + 1), record->payload_bytes};
  }
};

struct Chunk {
  std::unique_ptr<char[]> bytes;
  size_t capacity = 0;
  size_t size = 0;
};

template <class Visitor>
void visit_records(const std::vector<Chunk>& chunks, Visitor visit) {
  for (const Chunk& chunk : chunks) {
    for (size_t offset = 0; offset < chunk.size;) {
      const auto* record = reinterpret_cast<const RecordHeader*>(chunk.bytes.get() + offset);
      visit(SortEntry{record->key, record});
      offset += sizeof(RecordHeader) + record->payload_bytes;
    }
  }
}

void sort_entries(SortEntry* begin, SortEntry* end) {
  boost::sort::pdqsort_branchless(
      begin, end, [](const SortEntry& left, const SortEntry& right) { return left.key < right.key; });
  while (begin != end) {
    SortEntry* key_end =
        std::find_if(begin + 1, end, [&](const SortEntry& entry) { return entry.key != begin->key; });
    if (key_end - begin > 1) {
      boost::sort::pdqsort(begin, key_end, [](const SortEntry& left, const SortEntry& right) {
        return left.get_payload() < right.get_payload();
      });
    }
    begin = key_end;
  }
}

}  // namespace

class OutputSet::Buffer : public Output {
 public:
  explicit Buffer(OutputSet& owner)
      : owner_(owner), chunk_bytes_(std::min(kMaxChunkBytes, owner.buffer_limit_bytes_ / 16)) {}

  void append_payload(uint64_t key, std::string_view payload) override {
    const size_t record_bytes = sizeof(RecordHeader) + payload.size();
    if (chunks_.empty() || chunks_.back().capacity - chunks_.back().size < record_bytes)
      add_chunk(payload.size());
    Chunk& chunk = chunks_.back();
    auto* record =
        new (chunk.bytes.get() + chunk.size) RecordHeader{key, static_cast<uint32_t>(payload.size())};
    std::copy(payload.begin(), payload.end(), reinterpret_cast<char*>(record + 1));
    chunk.size += record_bytes;
    keys_ = {std::min(keys_.first, key), std::max(keys_.last, key)};
    ++record_count_;
  }

  uint64_t get_reserved_bytes() const { return reserved_bytes_; }

  // Writes the records in sort order, and empties the buffer. One counting-sort pass on the leading bits of
  // the keys leaves buckets that fit into the L1 cache, if the keys are uniform.
  void drain_records(RunWriter& writer) {
    if (record_count_ == 0) return;
    const int bucket_bits = std::clamp(static_cast<int>(std::bit_width(record_count_)) - 3, 1, 14);
    const int shift = std::max(0, static_cast<int>(std::bit_width(keys_.last - keys_.first)) - bucket_bits);
    const auto get_bucket = [&](const SortEntry& entry) { return (entry.key - keys_.first) >> shift; };
    std::vector<size_t> offsets((size_t{1} << bucket_bits) + 1);
    visit_records(chunks_, [&](const SortEntry& entry) { ++offsets[get_bucket(entry) + 1]; });
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    const auto entries = std::make_unique_for_overwrite<SortEntry[]>(record_count_);
    visit_records(chunks_, [&](const SortEntry& entry) { entries[offsets[get_bucket(entry)]++] = entry; });
    size_t bucket_begin = 0;
    for (const size_t bucket_end : offsets) {
      sort_entries(entries.get() + bucket_begin, entries.get() + bucket_end);
      bucket_begin = bucket_end;
    }
    for (size_t index = 0; index < record_count_; ++index) {
      const auto* upcoming = entries[std::min(index + kPrefetchDistance, record_count_ - 1)].record;
      __builtin_prefetch(upcoming);
      __builtin_prefetch(reinterpret_cast<const char*>(upcoming) + 64);
      writer.append_record(entries[index].key, entries[index].get_payload());
    }
    chunks_.clear();
    keys_ = kNoKeys;
    record_count_ = reserved_entry_count_ = reserved_bytes_ = 0;
  }

 private:
  static constexpr KeyRange kNoKeys{UINT64_MAX, 0};

  void add_chunk(size_t payload_bytes) {
    if (payload_bytes > kMaxPayloadBytes) {
      throw Error(
          fmt::format("a record of {} bytes exceeds the limit of {} bytes", payload_bytes, kMaxPayloadBytes));
    }
    const size_t capacity = std::max(chunk_bytes_, sizeof(RecordHeader) + payload_bytes);
    // The sort entries of the previous chunk's records are allocated only in drain_records.
    const size_t entry_bytes =
        (record_count_ - std::exchange(reserved_entry_count_, record_count_)) * sizeof(SortEntry);
    reserved_bytes_ += entry_bytes;
    owner_.buffer_bytes_ += entry_bytes;
    owner_.reserve_memory(capacity);
    reserved_bytes_ += capacity;
    chunks_.push_back({std::make_unique_for_overwrite<char[]>(capacity), capacity});
  }

  OutputSet& owner_;
  const size_t chunk_bytes_;
  std::vector<Chunk> chunks_;
  KeyRange keys_ = kNoKeys;
  size_t record_count_ = 0;
  size_t reserved_entry_count_ = 0;
  uint64_t reserved_bytes_ = 0;
};

OutputSet::OutputSet(const JobContext& context, uint64_t memory_bytes)
    : max_run_bytes_(std::min(kMaxRunBytes, memory_bytes / 12)), writer_(context, max_run_bytes_) {
  limit_memory(memory_bytes);
}

OutputSet::~OutputSet() = default;

// A run that is being written exists twice, because the store copies it.
void OutputSet::limit_memory(uint64_t memory_bytes) {
  buffer_limit_bytes_ = std::min(buffer_limit_bytes_, memory_bytes - 2 * max_run_bytes_);
}

Output& OutputSet::get_output(std::string_view dataset) {
  auto found = buffers_.find(dataset);
  if (found == buffers_.end()) found = buffers_.emplace(dataset, std::make_unique<Buffer>(*this)).first;
  return *found->second;
}

RunWriter& OutputSet::get_sorted_output(std::string_view dataset) {
  sorted_dataset_ = dataset;
  return writer_;
}

RunsByDataset OutputSet::flush_outputs() {
  finish_sorted_output();
  for (auto& [dataset, buffer] : buffers_) spill_buffer(dataset, *buffer);
  writer_.flush_writes();
  return std::exchange(runs_, {});
}

void OutputSet::reserve_memory(size_t bytes) {
  while (buffer_bytes_ > 0 && buffer_bytes_ + bytes > buffer_limit_bytes_) {
    const auto largest =
        std::max_element(buffers_.begin(), buffers_.end(), [](const auto& left, const auto& right) {
          return left.second->get_reserved_bytes() < right.second->get_reserved_bytes();
        });
    spilled_bytes_ += spill_buffer(largest->first, *largest->second);
  }
  buffer_bytes_ += bytes;
}

uint64_t OutputSet::spill_buffer(const std::string& dataset, Buffer& buffer) {
  buffer_bytes_ -= buffer.get_reserved_bytes();
  buffer.drain_records(writer_);
  return finish_sequence(dataset);
}

uint64_t OutputSet::finish_sequence(const std::string& dataset) {
  uint64_t bytes = 0;
  for (const RunInfo& run : writer_.finish_sequence()) {
    runs_[dataset].push_back(run);
    bytes += get_object_bytes(run);
  }
  return bytes;
}

}  // namespace nsrebuild::engine
