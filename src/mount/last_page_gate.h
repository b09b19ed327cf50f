// Keeps a file's new last page out of the kernel's page cache while the file shrinks. Thread-safe.
//
// The kernel zeroes the end of that page in place, also while a reader that has seen the former size copies
// it.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>

namespace nsrebuild::mount {

class LastPageGate {
 public:
  // `timeout` limits each wait for the kernel, which cannot evict a dirty page of a shared mapping during a
  // truncation.
  explicit LastPageGate(std::chrono::milliseconds timeout) : timeout_(timeout) {}

  // Calls `evict_page` for the page with the offset `size`, and then `truncate_and_reply`. Reads of that page
  // wait until the kernel has applied `size` in the thread `caller`. Neither function may throw.
  void run_truncation(uint64_t node_id, uint64_t size, pid_t caller, absl::FunctionRef<void()> evict_page,
                      absl::FunctionRef<void()> truncate_and_reply);
  // Call it before each read.
  void wait_until_readable(uint64_t node_id, uint64_t offset, uint64_t length);

 private:
  struct Page {
    uint64_t node_id = 0;
    uint64_t file_size = 0;
    bool may_be_cached = true;
    bool blocks_reads = false;
  };

  std::chrono::milliseconds timeout_;
  std::mutex mutex_;
  std::condition_variable page_released_;
  std::list<Page> pages_;
};

}  // namespace nsrebuild::mount
