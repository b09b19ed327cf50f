// Reads ahead of sequential readers. The kernel requests only 128 KiB at a time.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>

#include "cephfs/inode.h"
#include "store/object_store.h"

namespace nsrebuild::mount {

// A new object replaces it whenever the file's size or data changes.
using InodeSnapshot = std::shared_ptr<const cephfs::Inode>;

// `bytes` is valid while `buffer` exists.
struct FileSlice {
  std::shared_ptr<const std::string> buffer;
  std::string_view bytes;
};

// The threads and the memory budget that all ReadAhead objects share. It must outlive them.
struct ReadAheadPool {
  explicit ReadAheadPool(store::ObjectReader& object_reader) : store(object_reader) {}

  // Like read_file_range, but calls confirm_holes.
  std::string read_range(const cephfs::Inode& inode, uint64_t offset, uint64_t length,
                         bool is_old_name) const;

  store::ObjectReader& store;
  // If set, it is called after a read has found a hole. It throws if a removal may have made that hole.
  std::function<void(const cephfs::Inode&, std::span<const store::ObjectId> short_objects, bool is_old_name)>
      confirm_holes;
  std::atomic<size_t> chunk_count = 0;
  std::once_flag threads_started;
  std::optional<boost::asio::thread_pool> threads;  // Started for the first chunk.
};

// The read state of one file handle. Thread-safe.
class ReadAhead {
 public:
  // `is_old_name`: the file was opened by a name that the repaired tree may lack.
  explicit ReadAhead(ReadAheadPool& pool, bool is_old_name = false)
      : pool_(pool), is_old_name_(is_old_name) {}

  // Returns fewer than `length` bytes only at the end of the file.
  FileSlice read_range(const InodeSnapshot& inode, uint64_t offset, uint64_t length);

 private:
  using Chunk = std::shared_future<std::shared_ptr<const std::string>>;

  // Updates the window, and returns the chunks that cover the range, or none if one of them is missing.
  std::vector<Chunk> advance_window(const InodeSnapshot& inode, uint64_t offset, uint64_t length);
  Chunk start_chunk(uint64_t index);

  ReadAheadPool& pool_;
  bool is_old_name_;
  std::mutex mutex_;
  InodeSnapshot inode_;
  std::map<uint64_t, Chunk> chunks_;
  uint64_t next_offset_ = 0;
  uint64_t sequential_bytes_ = 0;
};

}  // namespace nsrebuild::mount
