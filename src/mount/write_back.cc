#include "mount/write_back.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/post.hpp>

namespace nsrebuild::mount {
namespace {

constexpr size_t kThreadCount = 64;
constexpr std::chrono::seconds kRetryInterval{2};

}  // namespace

void WriteBack::add_file(InodeNumber inode) {
  const std::lock_guard lock(mutex_);
  schedule_file(inode, kWriteBackInterval);
}

void WriteBack::start_expired_flushes() {
  const std::lock_guard lock(mutex_);
  const engine::Duration now = runtime_.get_monotonic_time();
  std::erase_if(flush_times_, [&](const auto& entry) {
    if (entry.second > now || flushing_files_.contains(entry.first)) return false;
    start_flush(entry.first);
    return true;
  });
}

std::vector<InodeNumber> WriteBack::flush_all_files() {
  std::unique_lock lock(mutex_);
  for (const auto& [inode, time] : std::exchange(flush_times_, {})) start_flush(inode);
  if (!threads_) return {};
  lock.unlock();
  threads_->join();
  lock.lock();
  std::vector<InodeNumber> inodes;
  for (const auto& [inode, time] : std::exchange(flush_times_, {})) inodes.push_back(inode);
  return inodes;
}

void WriteBack::schedule_file(InodeNumber inode, engine::Duration delay) {
  flush_times_.try_emplace(inode, runtime_.get_monotonic_time() + delay);
}

void WriteBack::start_flush(InodeNumber inode) {
  if (!threads_) threads_.emplace(kThreadCount);
  flushing_files_.insert(inode);
  boost::asio::post(*threads_, [this, inode] {
    const bool is_stored = flush_file(inode);
    const std::lock_guard lock(mutex_);
    flushing_files_.erase(inode);
    if (!is_stored) schedule_file(inode, kRetryInterval);
  });
}

bool WriteBack::flush_file(InodeNumber inode) {
  try {
    // Without the reference, the inode could get a second OpenFile, whose writes this one would overwrite.
    const std::shared_ptr<OpenFile> file = nodes_.reference_open_file(inode);
    if (!file) return true;
    const absl::Cleanup release_reference = [&] { nodes_.release_references(inode, 1); };
    return file->try_store_writes();
  } catch (const std::exception& error) {
    handle_error_(error);
    return false;
  }
}

}  // namespace nsrebuild::mount
