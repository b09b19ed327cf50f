#include "engine/runs/run.h"

#include <xxhash.h>
#include <zstd.h>

#include <cstring>
#include <memory>
#include <utility>

#include "engine/range_set.h"
#include "engine/runs/run_objects.h"
#include "engine/runs/scratch.h"

namespace nsrebuild::engine {
namespace {

constexpr size_t kBlockBytes = 16 << 10;
constexpr size_t kSmallRunBytes = 128 << 10;
constexpr size_t kMaxBuffersPerRun = 8;
constexpr size_t kMaxBlocksPerRun = 1024;  // A cursor reads the indexes of all its sequences at once.
constexpr size_t kAlwaysInlineBlockCount = 2;
// An object is deleted only with its last run, so a larger run would keep too much space in use.
constexpr size_t kMaxSharedRunBytes = 1 << 20;
constexpr int kCompressionLevel = 1;
constexpr size_t kMaxRecordHeaderBytes = 20;

uint64_t compute_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Appends the compressed bytes to `output`, and returns their length.
size_t append_compressed(std::string_view raw, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(raw.size()));
  const size_t length = ZSTD_compressCCtx(context.get(), output.data() + offset, output.size() - offset,
                                          raw.data(), raw.size(), kCompressionLevel);
  if (ZSTD_isError(length) != 0)
    throw Error(fmt::format("zstd compression failed: {}", ZSTD_getErrorName(length)));
  output.resize(offset + length);
  return length;
}

// Returns whether `stored` decompresses to exactly raw.size() bytes.
bool decompress_exactly(std::string_view stored, std::string& raw) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), raw.data(), raw.size(), stored.data(), stored.size()) ==
         raw.size();
}

}  // namespace

void throw_corrupt_run(const RunInfo& run, std::string_view problem) {
  throw CorruptRunError(fmt::format("object run.{:016x} in the {} pool {}", run.object_id,
                                    run.scratch_pool == kNoPool ? "state" : "scratch", problem),
                        run.id);
}

bool has_valid_index(const RunInfo& run, std::string_view stored) {
  return compute_checksum(stored) == run.index_checksum;
}

bool has_valid_checksum(const BlockInfo& block, std::string_view stored) {
  return compute_checksum(stored) == block.checksum;
}

std::vector<BlockInfo> decode_index(const RunInfo& run, std::string_view stored) {
  if (!has_valid_index(run, stored)) throw_corrupt_run(run, "has a corrupt index");
  return deserialize<std::vector<BlockInfo>>(stored);
}

std::string decode_block(const RunInfo& run, const BlockInfo& block, std::string_view stored) {
  std::string raw(block.raw_bytes, '\0');
  if (!has_valid_checksum(block, stored) || !decompress_exactly(stored, raw)) {
    throw_corrupt_run(run, fmt::format("has a corrupt block at offset {}", block.offset));
  }
  return raw;
}

RunWriter::RunWriter(const JobContext& context, size_t buffer_bytes, RunWriterOptions options)
    : context_(context.replace_pool(options.scratch_pool)),
      buffer_bytes_(buffer_bytes),
      max_run_bytes_(
          std::max(buffer_bytes, std::min(kMaxRunBytes / context.runtime.get_data_scale(),
                                          kMaxBuffersPerRun * std::min(buffer_bytes, kMaxRunBytes)))),
      options_(std::move(options)),
      max_block_bytes_(kBlockBytes / context.runtime.get_data_scale()) {}

void RunWriter::start_sequence(KeyRange keys, uint64_t raw_bytes) {
  const uint64_t data_scale = context_.runtime.get_data_scale();
  const uint64_t column_bytes = raw_bytes * data_scale / options_.column_count;
  // A reader holds one decoded block of each run, so the blocks shrink with the memory.
  const uint64_t max_bytes = std::min(kMaxColumnBlockBytes, buffer_bytes_ * data_scale / 32);
  if (options_.column_count == 1 || keys.last - keys.first < UINT64_MAX / 2 ||
      column_bytes < kBlockBytes / 2 || column_bytes > 2 * max_bytes || max_bytes < kBlockBytes) {
    return;
  }
  column_count_ = options_.column_count;
  max_block_bytes_ = max_bytes / data_scale;
}

void RunWriter::append_record(uint64_t key, std::string_view payload) {
  const size_t record_bytes = kMaxRecordHeaderBytes + payload.size();
  if (block_bytes_ + record_bytes > max_block_bytes_ || key > column_last_key_) {
    finish_block();
    const bool is_buffer_full = run_data_.size() >= buffer_bytes_;
    if (run_offset_ + run_data_.size() >= max_run_bytes_ ||
        (run_index_.size() >= kMaxBlocksPerRun && (is_buffer_full || run_offset_ > 0))) {
      finish_run();
    } else if (is_buffer_full) {
      write_run_part();
    }
    if (write_bytes_ + run_data_.size() >= buffer_bytes_) flush_writes();
  }
  if (block_bytes_ == 0) {
    block_.resize(std::max(max_block_bytes_, record_bytes));
    block_keys_ = {key, key};
    column_last_key_ = get_first_part_key(find_key_part(key, column_count_) + 1, column_count_) - 1;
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
  // Growing by doubling would copy a large run, and fault in twice its pages.
  if (offset >= kSmallRunBytes && run_data_.capacity() < std::min(buffer_bytes_, kMaxRunBytes))
    run_data_.reserve(std::min(buffer_bytes_, kMaxRunBytes) / 16 * 17);
  const size_t raw_bytes = std::exchange(block_bytes_, 0);
  const size_t stored_bytes = append_compressed({block_.data(), raw_bytes}, run_data_);
  if (raw_bytes > kMaxColumnBlockBytes) std::string().swap(block_);  // It has grown for one large record.
  run_index_.push_back({block_keys_, static_cast<uint32_t>(run_offset_ + offset),
                        static_cast<uint32_t>(stored_bytes), static_cast<uint32_t>(raw_bytes),
                        compute_checksum(std::string_view(run_data_).substr(offset))});
}

std::vector<ObjectLocation> RunWriter::write_objects(std::vector<RunPlacement::Object> objects) const {
  return guard_scratch_access(options_.scratch_pool != kNoPool,
                              [&] { return options_.placement.write_objects(context_, std::move(objects)); });
}

// The first part is hedged, and so decides the run's object. Such a run has no copy.
void RunWriter::write_run_part() {
  const size_t offset = std::exchange(run_offset_, run_offset_ + run_data_.size());
  if (offset == 0) {
    run_object_id_ = options_.placement.choose_object_id(context_);
    std::vector<RunPlacement::Object> objects;
    objects.push_back({run_object_id_, std::exchange(run_data_, {})});
    locations_[run_object_id_] = write_objects(std::move(objects)).front();
    return;
  }
  std::vector<store::WriteRequest> requests;
  append_run_writes(requests, context_, locations_.at(run_object_id_).object_id, offset,
                    std::exchange(run_data_, {}));
  if (!requests.empty())
    guard_scratch_access(options_.scratch_pool != kNoPool, [&] { context_.store.write_batch(requests); });
}

void RunWriter::finish_run() {
  finish_block();
  if (run_index_.empty()) return;
  RunInfo run{.id = sequence_.empty() ? context_.runtime.generate_random() : sequence_.back().id + 1,
              .keys = {run_index_.front().keys.first, run_index_.back().keys.last},
              .record_count = std::exchange(run_record_count_, 0),
              .data_bytes = static_cast<uint32_t>(run_offset_ + run_data_.size()),
              .origin = options_.placement.get_origin(),
              .scratch_pool = options_.scratch_pool};
  store_run(run);
  run_index_.clear();
  if (std::exchange(run_offset_, 0) == 0) write_bytes_ += run.get_stored_bytes();
  sequence_.push_back(std::move(run));
  if (write_bytes_ >= buffer_bytes_) flush_writes();
}

void RunWriter::store_run(RunInfo& run) {
  const size_t budget_cost = run_index_.size() <= kAlwaysInlineBlockCount ? 0 : run_index_.size();
  if (budget_cost <= options_.inline_index_budget) {
    options_.inline_index_budget -= budget_cost;
    run.blocks = run_index_;
  } else {
    const std::string index = serialize(run_index_);
    run.index_bytes = index.size();
    run.index_checksum = compute_checksum(index);
    run_data_ += index;
  }
  if (run_offset_ > 0) {
    run.object_id = run_object_id_;
    return write_run_part();
  }
  if (run.has_stored_index() || run_data_.size() > kMaxSharedRunBytes / context_.runtime.get_data_scale()) {
    run.object_id = options_.placement.choose_object_id(context_);
    objects_.push_back({run.object_id, std::exchange(run_data_, {})});
    return;
  }
  if (shared_data_.empty()) shared_object_id_ = options_.placement.choose_object_id(context_);
  run.object_id = shared_object_id_;
  for (BlockInfo& block : run.blocks) block.offset += shared_data_.size();
  shared_data_ += std::exchange(run_data_, {});
}

std::vector<RunInfo> RunWriter::finish_sequence() {
  finish_run();
  column_count_ = 1;
  max_block_bytes_ = kBlockBytes / context_.runtime.get_data_scale();
  return std::exchange(sequence_, {});
}

std::vector<RunPlacement::Object> RunWriter::take_objects() {
  if (!shared_data_.empty()) objects_.push_back({shared_object_id_, std::exchange(shared_data_, {})});
  write_bytes_ = 0;
  return std::exchange(objects_, {});
}

void RunWriter::flush_writes() {
  std::vector<RunPlacement::Object> objects = take_objects();
  if (objects.empty()) return;
  std::vector<uint64_t> ids;
  for (RunPlacement::Object& object : objects) {
    ids.push_back(object.id);
    object.needs_copy = object.data.size() <= options_.copy_budget_bytes;
    if (object.needs_copy) options_.copy_budget_bytes -= object.data.size();
  }
  const std::vector<ObjectLocation> locations = write_objects(std::move(objects));
  for (size_t index = 0; index < ids.size(); ++index) locations_[ids[index]] = locations[index];
}

void RunWriter::locate_runs(RunsByDataset& runs) {
  for (auto& [dataset, dataset_runs] : runs) {
    for (RunInfo& run : dataset_runs) {
      if (run.scratch_pool != options_.scratch_pool) continue;
      const ObjectLocation& location = locations_.at(run.object_id);
      run.object_id = location.object_id;
      run.copy_id = location.copy_id;
    }
  }
  locations_.clear();
}

}  // namespace nsrebuild::engine
