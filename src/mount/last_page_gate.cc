#include "mount/last_page_gate.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <thread>
#include <utility>

namespace nsrebuild::mount {
namespace {

using Clock = std::chrono::steady_clock;

bool is_thread_runnable(pid_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) return line.starts_with("State:\tR");
  }
  return false;
}

}  // namespace

void LastPageGate::run_truncation(uint64_t node_id, uint64_t size, pid_t caller,
                                  absl::FunctionRef<void()> evict_page,
                                  absl::FunctionRef<void()> truncate_and_reply) {
  std::future<void> eviction;  // After a timeout, it may end only once the reads are released.
  std::unique_lock lock(mutex_);
  const auto page = pages_.insert(pages_.end(), {node_id, size});
  const absl::Cleanup release_page = [&] {
    if (!lock) lock.lock();
    pages_.erase(page);
    page_released_.notify_all();
  };
  // An eviction waits for the reads of the page, so they are not blocked meanwhile.
  for (const auto deadline = Clock::now() + timeout_;
       std::exchange(page->may_be_cached, false) && Clock::now() < deadline; lock.lock()) {
    lock.unlock();
    eviction = std::async(std::launch::async, evict_page);
    eviction.wait_until(deadline);
  }
  page->blocks_reads = true;
  lock.unlock();
  truncate_and_reply();
  // The reply has woken the caller, which applies the size before it sleeps again. FUSE has no message for
  // that.
  for (const auto deadline = Clock::now() + timeout_; is_thread_runnable(caller) && Clock::now() < deadline;)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void LastPageGate::wait_until_readable(uint64_t node_id, uint64_t offset, uint64_t length) {
  const auto is_read = [&](const Page& page) {
    return page.node_id == node_id && offset <= page.file_size && page.file_size - offset < length;
  };
  std::unique_lock lock(mutex_);
  page_released_.wait(lock, [&] {
    return std::ranges::none_of(pages_, [&](const Page& page) { return page.blocks_reads && is_read(page); });
  });
  for (Page& page : pages_) page.may_be_cached |= is_read(page);
}

}  // namespace nsrebuild::mount
