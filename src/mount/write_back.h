// Stores the buffered writes of files that no program flushes. Thread-safe.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <set>

#include "mount/node_table.h"
#include "mount/open_file.h"

namespace nsrebuild::mount {

// A write is stored between one and two such intervals after it was buffered.
constexpr std::chrono::milliseconds kWriteBackInterval{250};

class WriteBack {
 public:
  // Called in the block that caught the exception.
  using ErrorHandler = std::function<void(const std::exception&)>;

  WriteBack(NodeTable& nodes, engine::Runtime& runtime, ErrorHandler handle_error)
      : nodes_(nodes), runtime_(runtime), handle_error_(std::move(handle_error)) {}

  // Call it after each buffered write.
  void add_file(InodeNumber inode);
  // Call it every kWriteBackInterval. It does not wait, so a file whose OSD is down delays no other.
  void start_expired_flushes();
  // Waits for the result, and ends the write-back. Returns the files that still have buffered writes.
  std::vector<InodeNumber> flush_all_files();

 private:
  // These two require mutex_.
  void start_flush(InodeNumber inode);
  void schedule_file(InodeNumber inode, engine::Duration delay);
  // Returns false if the writes are still buffered.
  bool flush_file(InodeNumber inode);

  NodeTable& nodes_;
  engine::Runtime& runtime_;
  ErrorHandler handle_error_;
  std::mutex mutex_;
  std::map<InodeNumber, engine::Duration> flush_times_;
  std::set<InodeNumber> flushing_files_;
  std::optional<boost::asio::thread_pool> threads_;  // Started for the first flush.
};

}  // namespace nsrebuild::mount
