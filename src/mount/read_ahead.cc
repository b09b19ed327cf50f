#include "mount/read_ahead.h"

#include <boost/asio/post.hpp>

#include "mount/file_data.h"

namespace nsrebuild::mount {
namespace {

constexpr uint64_t kChunkBytes = 2 << 20;
constexpr uint64_t kMaxWindowBytes = 32 << 20;
constexpr size_t kMaxChunkCount = 128;  // Over all handles.
constexpr size_t kThreadCount = 16;
// The kernel's concurrent requests arrive out of order by up to this distance.
constexpr uint64_t kReorderBytes = 1 << 20;
// A reader of a file's header alone does not start read-ahead.
constexpr uint64_t kMinSequentialBytes = 256 << 10;

}  // namespace

std::string ReadAheadPool::read_range(const cephfs::Inode& inode, uint64_t offset, uint64_t length,
                                      bool is_old_name) const {
  std::vector<store::ObjectId> short_objects;
  std::string bytes = read_file_range(store, inode, offset, length, &short_objects);
  if (!short_objects.empty() && confirm_holes) confirm_holes(inode, short_objects, is_old_name);
  return bytes;
}

FileSlice ReadAhead::read_range(const InodeSnapshot& inode, uint64_t offset, uint64_t length) {
  if (offset >= inode->size || length == 0) return {};
  length = std::min(length, inode->size - offset);
  const std::vector<Chunk> chunks = advance_window(inode, offset, length);
  const bool is_cached = !chunks.empty() && std::all_of(chunks.begin(), chunks.end(),
                                                        [](const Chunk& chunk) { return chunk.get(); });
  if (is_cached && chunks.size() == 1) {
    return {chunks[0].get(), std::string_view(*chunks[0].get()).substr(offset % kChunkBytes, length)};
  }
  auto buffer = std::make_shared<std::string>();
  if (is_cached) {
    for (const Chunk& chunk : chunks) {
      buffer->append(*chunk.get(), (offset + buffer->size()) % kChunkBytes, length - buffer->size());
    }
  } else {
    *buffer = pool_.read_range(*inode, offset, length, is_old_name_);
  }
  return {buffer, *buffer};
}

std::vector<ReadAhead::Chunk> ReadAhead::advance_window(const InodeSnapshot& inode, uint64_t offset,
                                                        uint64_t length) {
  const std::lock_guard lock(mutex_);
  const uint64_t end_offset = offset + length;
  if (inode != inode_ || offset + kReorderBytes < next_offset_ || offset > next_offset_ + kReorderBytes) {
    inode_ = inode;
    chunks_.clear();
    sequential_bytes_ = 0;
    next_offset_ = offset;
  }
  sequential_bytes_ += length;
  next_offset_ = std::max(next_offset_, end_offset);
  chunks_.erase(chunks_.begin(),
                chunks_.lower_bound((offset - std::min(offset, kReorderBytes)) / kChunkBytes));

  if (sequential_bytes_ > kMinSequentialBytes) {
    const uint64_t window_end =
        std::min(inode->size, next_offset_ + std::min(4 * sequential_bytes_, kMaxWindowBytes));
    for (uint64_t index = chunks_.empty() ? offset / kChunkBytes : chunks_.rbegin()->first + 1;
         index * kChunkBytes < window_end && pool_.chunk_count < kMaxChunkCount; ++index) {
      chunks_.emplace(index, start_chunk(index));
    }
  }
  std::vector<Chunk> chunks;
  for (uint64_t index = offset / kChunkBytes; index * kChunkBytes < end_offset; ++index) {
    const auto found = chunks_.find(index);
    if (found == chunks_.end()) return {};
    chunks.push_back(found->second);
  }
  return chunks;
}

// The chunk is null if its read failed. The reader then repeats the read, and gets the error itself.
ReadAhead::Chunk ReadAhead::start_chunk(uint64_t index) {
  ++pool_.chunk_count;
  std::shared_ptr<std::string> buffer(new std::string, [pool = &pool_](std::string* bytes) {
    delete bytes;
    --pool->chunk_count;
  });
  auto promise = std::make_shared<std::promise<std::shared_ptr<const std::string>>>();
  Chunk chunk = promise->get_future().share();
  std::call_once(pool_.threads_started, [this] { pool_.threads.emplace(kThreadCount); });
  boost::asio::post(*pool_.threads, [pool = &pool_, inode = inode_, is_old_name = is_old_name_, index, buffer,
                                     promise] {
    const uint64_t offset = index * kChunkBytes;
    try {
      *buffer = pool->read_range(*inode, offset, std::min(kChunkBytes, inode->size - offset), is_old_name);
      promise->set_value(buffer);
    } catch (const std::exception&) {
      promise->set_value(nullptr);
    }
  });
  return chunk;
}

}  // namespace nsrebuild::mount
