#include "engine/runs/output_set.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <utility>

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxChunkBytes = 8 << 10;
constexpr size_t kBytesPerPartition = 256 << 10;
constexpr size_t kMaxPartitionCount = 256;
constexpr size_t kMaxPrefetchedChunkCount = 64;
constexpr size_t kCacheLineBytes = 64;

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
  size_t size = 0;
};

struct Partition {
  char* position = nullptr;  // With `end`, the unused part of the last chunk.
  char* end = nullptr;
  size_t record_count = 0;
  std::vector<Chunk> chunks;

  void close_chunk() {
    if (!chunks.empty()) chunks.back().size = position - chunks.back().bytes.get();
  }

  template <class Visitor>
  void visit_records(Visitor visit) const {
    for (const Chunk& chunk : chunks) {
      for (size_t offset = 0; offset < chunk.size;) {
        const auto* record = reinterpret_cast<const RecordHeader*>(chunk.bytes.get() + offset);
        visit(SortEntry{record->key, record});
        offset += sizeof(RecordHeader) + record->payload_bytes;
      }
    }
  }
};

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

// Returns the ranges from the one that has `key` on, or none if no range has it.
std::span<const KeyRange> find_task_keys(std::span<const KeyRange> ranges, uint64_t key) {
  return {std::ranges::find_if(ranges,
                               [&](KeyRange range) {
                                 return do_ranges_overlap(range, {key, key});
                               }),
          ranges.end()};
}

// One counting-sort pass on the leading bits in which the keys differ, and then a sort of each bucket.
class PartitionSorter {
 public:
  // The result is valid until the next call.
  std::span<const SortEntry> sort_records(const Partition& partition) {
    // The walk from header to header would wait for one cache line at a time.
    for (const Chunk& chunk :
         std::span(partition.chunks).first(std::min(partition.chunks.size(), kMaxPrefetchedChunkCount))) {
      for (size_t offset = 0; offset < std::min(chunk.size, kMaxChunkBytes); offset += kCacheLineBytes)
        __builtin_prefetch(chunk.bytes.get() + offset, 0, 2);
    }
    KeyRange keys{UINT64_MAX, 0};
    partition.visit_records([&](const SortEntry& entry) {
      keys = {std::min(keys.first, entry.key), std::max(keys.last, entry.key)};
    });
    const int bucket_bits = std::clamp(static_cast<int>(std::bit_width(partition.record_count)), 1, 14);
    const int shift = std::max(0, static_cast<int>(std::bit_width(keys.last - keys.first)) - bucket_bits);
    const auto get_bucket = [&](const SortEntry& entry) { return (entry.key - keys.first) >> shift; };
    offsets_.assign((size_t{1} << bucket_bits) + 1, 0);
    partition.visit_records([&](const SortEntry& entry) { ++offsets_[get_bucket(entry) + 1]; });
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    if (entries_.size() < partition.record_count) {
      entries_ = std::vector<SortEntry>();
      entries_.resize(partition.record_count);
    }
    partition.visit_records([&](const SortEntry& entry) { entries_[offsets_[get_bucket(entry)]++] = entry; });
    size_t bucket_begin = 0;
    for (const size_t bucket_end : offsets_) {
      if (bucket_end - bucket_begin > 1)
        sort_entries(entries_.data() + bucket_begin, entries_.data() + bucket_end);
      bucket_begin = bucket_end;
    }
    return {entries_.data(), partition.record_count};
  }

 private:
  std::vector<size_t> offsets_;
  std::vector<SortEntry> entries_;
};

}  // namespace

// Records are partitioned by the leading bits of their keys as they arrive. If the keys are uniform, each
// partition is then sorted and copied within the CPU's cache.
class OutputSet::Buffer : public Output {
 public:
  explicit Buffer(OutputSet& owner)
      : owner_(owner),
        chunk_bytes_(std::min(kMaxChunkBytes, owner.buffer_limit_bytes_ / 16)),
        partitions_(
            std::clamp<size_t>(owner.buffer_limit_bytes_ / kBytesPerPartition, 1, kMaxPartitionCount)) {}

  void append_payload(uint64_t key, std::string_view payload) override {
    Partition& partition = partitions_[(key >> 32) * partitions_.size() >> 32];
    const size_t record_bytes = sizeof(RecordHeader) + payload.size();
    if (static_cast<size_t>(partition.end - partition.position) < record_bytes)
      add_chunk(partition, payload.size());
    auto* record = new (partition.position) RecordHeader{key, static_cast<uint32_t>(payload.size())};
    std::copy(payload.begin(), payload.end(), reinterpret_cast<char*>(record + 1));
    partition.position += record_bytes;
    __builtin_prefetch(partition.position + kCacheLineBytes, 1);
    ++partition.record_count;
  }

  uint64_t get_reserved_bytes() const { return reserved_bytes_; }

  uint64_t get_record_count() const {
    uint64_t record_count = 0;
    for (const Partition& partition : partitions_) record_count += partition.record_count;
    return record_count;
  }

  // Writes the records in sort order, and empties the buffer.
  void drain_records(RunWriter& writer) {
    announce_sequence(writer);
    PartitionSorter sorter;
    std::span<const KeyRange> task_keys = owner_.task_keys_.get_ranges();
    for (Partition& partition : partitions_) {
      if (partition.record_count == 0) continue;
      for (const SortEntry& entry : sorter.sort_records(partition)) {
        if (!task_keys.empty() && !do_ranges_overlap(task_keys.front(), {entry.key, entry.key})) {
          task_keys = find_task_keys(task_keys, entry.key);
          if (!task_keys.empty()) writer.finish_run();
        }
        writer.append_record(entry.key, entry.get_payload());
      }
      partition = {};
    }
    reserved_entry_count_ = reserved_bytes_ = 0;
  }

 private:
  // The keys are rounded outward to those of the partitions.
  void announce_sequence(RunWriter& writer) {
    KeyRange keys{UINT64_MAX, 0};
    uint64_t raw_bytes = 0;
    for (size_t index = 0; index < partitions_.size(); ++index) {
      if (partitions_[index].record_count == 0) continue;
      partitions_[index].close_chunk();
      keys = {std::min(keys.first, get_first_part_key(index, partitions_.size())),
              get_first_part_key(index + 1, partitions_.size()) - 1};
      for (const Chunk& chunk : partitions_[index].chunks) raw_bytes += chunk.size;
    }
    if (raw_bytes > 0) writer.start_sequence(keys, raw_bytes);
  }

  void add_chunk(Partition& partition, size_t payload_bytes) {
    if (payload_bytes > kMaxPayloadBytes) {
      throw Error(
          fmt::format("a record of {} bytes exceeds the limit of {} bytes", payload_bytes, kMaxPayloadBytes));
    }
    const size_t capacity = std::max(chunk_bytes_, sizeof(RecordHeader) + payload_bytes);
    // drain_records will allocate the sort entries of the largest partition.
    if (partition.record_count > reserved_entry_count_) {
      const size_t entry_bytes =
          (partition.record_count - std::exchange(reserved_entry_count_, partition.record_count)) *
          sizeof(SortEntry);
      reserved_bytes_ += entry_bytes;
      owner_.buffer_bytes_ += entry_bytes;
    }
    owner_.reserve_memory(capacity);
    reserved_bytes_ += capacity;
    partition.close_chunk();
    partition.position =
        partition.chunks.emplace_back(Chunk{std::make_unique_for_overwrite<char[]>(capacity)}).bytes.get();
    partition.end = partition.position + capacity;
  }

  OutputSet& owner_;
  const size_t chunk_bytes_;
  std::vector<Partition> partitions_;
  size_t reserved_entry_count_ = 0;
  uint64_t reserved_bytes_ = 0;
};

OutputSet::OutputSet(const JobContext& context, uint64_t memory_bytes, RunWriterOptions options,
                     ScratchOutputs scratch)
    : write_buffer_bytes_(std::min(kMaxRunBytes / context.runtime.get_data_scale(), memory_bytes / 12)),
      writer_(context, write_buffer_bytes_, std::move(options)),
      scratch_datasets_(std::move(scratch.datasets)),
      scratch_writer_(context, write_buffer_bytes_, std::move(scratch.options)) {
  limit_memory(memory_bytes);
}

OutputSet::~OutputSet() = default;

// A run that is being written exists twice, because the store copies it. The other writer may hold a third.
void OutputSet::limit_memory(uint64_t memory_bytes) {
  const uint64_t run_count = scratch_datasets_.empty() ? 2 : 3;
  buffer_limit_bytes_ = std::min(buffer_limit_bytes_, memory_bytes - run_count * write_buffer_bytes_);
}

RunWriter& OutputSet::select_writer(std::string_view dataset) {
  return std::ranges::find(scratch_datasets_, dataset) != scratch_datasets_.end() ? scratch_writer_ : writer_;
}

Output& OutputSet::get_output(std::string_view dataset) {
  auto found = buffers_.find(dataset);
  if (found == buffers_.end()) found = buffers_.emplace(dataset, std::make_unique<Buffer>(*this)).first;
  return *found->second;
}

RunWriter& OutputSet::get_sorted_output(std::string_view dataset) {
  finish_sequence(std::exchange(sorted_dataset_, dataset));
  return select_writer(dataset);
}

RunsByDataset OutputSet::flush_outputs() {
  finish_sequence(sorted_dataset_);
  // The smaller runs come first, so that they get the budget for inline indexes.
  std::multimap<uint64_t, const std::string*> datasets_by_size;
  for (const auto& [dataset, buffer] : buffers_)
    datasets_by_size.emplace(buffer->get_record_count(), &dataset);
  for (const auto& [record_count, dataset] : datasets_by_size) spill_buffer(*dataset, *buffers_.at(*dataset));
  writer_.flush_writes();
  writer_.locate_runs(runs_);
  if (!scratch_datasets_.empty()) {
    scratch_writer_.flush_writes();
    scratch_writer_.locate_runs(runs_);
  }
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
  buffer.drain_records(select_writer(dataset));
  return finish_sequence(dataset);
}

uint64_t OutputSet::finish_sequence(const std::string& dataset) {
  uint64_t bytes = 0;
  for (RunInfo& run : select_writer(dataset).finish_sequence()) {
    bytes += run.get_stored_bytes();
    runs_[dataset].push_back(std::move(run));
  }
  return bytes;
}

}  // namespace nsrebuild::engine
