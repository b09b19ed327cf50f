// Limits on the load that this process puts on the OSDs. All are thread-safe.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>

namespace nsrebuild::store {

// The number of operations that one batch keeps in flight: additive increase, multiplicative decrease.
class AdaptiveWindow {
 public:
  static constexpr uint32_t kMinSize = 2;
  static constexpr uint32_t kMaxSize = 256;

  // A `target_latency` of 0 keeps the window at kMaxSize.
  explicit AdaptiveWindow(std::chrono::nanoseconds target_latency) : target_latency_(target_latency) {}

  uint32_t get_size() const { return size_.load(std::memory_order_relaxed); }

  // Operations submitted before the last decrease are ignored, so that one stall halves the window once.
  void record_latency(std::chrono::steady_clock::time_point submit_time,
                      std::chrono::steady_clock::time_point completion_time);

 private:
  const std::chrono::nanoseconds target_latency_;
  std::atomic<uint32_t> size_ = kMaxSize;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point last_decrease_time_;
};

// Returns how long to pause after a class call, which has no window to shrink because it is a batch by
// itself.
std::chrono::nanoseconds compute_call_pause(std::chrono::nanoseconds latency,
                                            std::chrono::nanoseconds target_latency);

// Spaces operations evenly, first come first served, so that a lease renewal never waits for a whole batch.
class RateLimiter {
 public:
  // An `operations_per_second` of 0 means no limit.
  explicit RateLimiter(uint32_t operations_per_second);

  bool is_enabled() const { return interval_.count() != 0; }

  // Returns the time at which the caller may submit one operation.
  std::chrono::steady_clock::time_point reserve_slot(std::chrono::steady_clock::time_point now);

 private:
  const std::chrono::nanoseconds interval_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_slot_;
};

}  // namespace nsrebuild::store
