// Reports the operations of one thread, through whichever store handle it issues them.
#pragma once

#include <chrono>
#include <span>

#include "store/object_store.h"

namespace nsrebuild::store {

// A read, a write, or one page of a listing. It may have failed.
struct OperationSample {
  PoolId pool = -1;
  uint32_t position = 0;
  bool is_write = false;
  std::chrono::nanoseconds latency{};    // From its submission until its reply, timeout or cancellation.
  std::chrono::nanoseconds wait_time{};  // How long the thread was blocked on this operation.
};

class OperationObserver {
 public:
  virtual ~OperationObserver() = default;
  // A round is a batch or a page, which ends before the thread can issue the next one. `window_size` is the
  // lowest limit on its operations in flight at one OSD, or 0 if it had none.
  virtual void record_round(std::span<const OperationSample> samples, uint32_t window_size) = 0;
  // A read or a write has succeeded. Its round may continue.
  virtual void record_reply() {}
  virtual void record_monitor_command() = 0;
};

// The calling thread's observer, or null. A scheduler of fibers must swap it at each switch.
inline OperationObserver*& get_thread_observer() {
  thread_local OperationObserver* observer = nullptr;
  return observer;
}

}  // namespace nsrebuild::store
