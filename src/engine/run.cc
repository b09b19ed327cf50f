#include "engine/run.h"

#include <lz4.h>
#include <xxhash.h>

#include <cstring>
#include <utility>

namespace nsrebuild::engine {
namespace {

constexpr size_t kBlockBytes = 16 << 10;
constexpr size_t kMaxRecordHeaderBytes = 20;

uint64_t compute_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void throw_corrupt_run(RunId id, std::string_view problem) {
  throw CorruptRunError(fmt::format("object run.{:016x} in the state pool {}", id, problem), id);
}

std::vector<BlockInfo> decode_index(const RunInfo& run, std::string_view stored) {
  if (compute_checksum(stored) != run.index_checksum) throw_corrupt_run(run.id, "has a corrupt index");
  return deserialize<std::vector<BlockInfo>>(stored);
}

std::string decode_block(RunId run_id, const BlockInfo& block, std::string_view stored) {
  std::string raw(block.raw_bytes, '\0');
  if (compute_checksum(stored) != block.checksum ||
      LZ4_decompress_safe(stored.data(), raw.data(), static_cast<int>(stored.size()),
                          static_cast<int>(raw.size())) != static_cast<int>(raw.size())) {
    throw_corrupt_run(run_id, fmt::format("has a corrupt block at offset {}", block.offset));
  }
  return raw;
}

void RunWriter::append_record(uint64_t key, std::string_view payload) {
  const size_t record_bytes = kMaxRecordHeaderBytes + payload.size();
  if (block_bytes_ + record_bytes > kBlockBytes) finish_block();
  if (block_bytes_ == 0) {
    block_.resize(std::max(kBlockBytes, record_bytes));
    block_keys_ = {key, key};
  }
  char* output = write_varint(block_.data() + block_bytes_, key - block_keys_.last);
  output = write_varint(output, payload.size());
  std::memcpy(output, payload.data(), payload.size());
  block_bytes_ = output + payload.size() - block_.data();
  block_keys_.last = key;
  ++run_record_count_;
}

void RunWriter::finish_block() {
  if (block_bytes_ == 0) return;
  const size_t offset = run_data_.size();
  const int raw_bytes = static_cast<int>(std::exchange(block_bytes_, 0));
  const int capacity = LZ4_compressBound(raw_bytes);
  run_data_.resize(offset + capacity);
  const int stored_bytes =
      LZ4_compress_default(block_.data(), run_data_.data() + offset, raw_bytes, capacity);
  run_data_.resize(offset + stored_bytes);
  run_index_.push_back({block_keys_, static_cast<uint32_t>(offset), static_cast<uint32_t>(stored_bytes),
                        static_cast<uint32_t>(raw_bytes),
                        compute_checksum(std::string_view(run_data_).substr(offset))});
  if (write_bytes_ + run_data_.size() < max_run_bytes_) return;
  if (run_data_.size() >= max_run_bytes_) finish_run();
  flush_writes();
}

void RunWriter::finish_run() {
  if (run_index_.empty()) return;
  const std::string index = serialize(run_index_);
  const RunInfo run{.id = sequence_.empty() ? context_.runtime.generate_random() : sequence_.back().id + 1,
                    .keys = {run_index_.front().keys.first, run_index_.back().keys.last},
                    .record_count = std::exchange(run_record_count_, 0),
                    .data_bytes = static_cast<uint32_t>(run_data_.size()),
                    .index_bytes = static_cast<uint32_t>(index.size()),
                    .index_checksum = compute_checksum(index)};
  run_index_.clear();
  run_data_ += index;
  write_bytes_ += run_data_.size();
  writes_.push_back(
      {.object = get_run_object(context_, run.id), .replace_data = std::exchange(run_data_, {})});
  sequence_.push_back(run);
}

std::vector<RunInfo> RunWriter::finish_sequence() {
  finish_block();
  finish_run();
  return std::exchange(sequence_, {});
}

void RunWriter::flush_writes() {
  if (writes_.empty()) return;
  context_.store.write_batch(writes_);
  writes_.clear();
  write_bytes_ = 0;
}

}  // namespace nsrebuild::engine
