#include "store/flow_control.h"

#include <algorithm>
#include <utility>

namespace nsrebuild::store {

using TimePoint = std::chrono::steady_clock::time_point;

void AdaptiveWindow::record_latency(TimePoint submit_time, TimePoint completion_time) {
  if (target_latency_.count() == 0) return;
  const std::lock_guard lock(mutex_);
  if (submit_time < last_decrease_time_) return;
  if (completion_time - submit_time > target_latency_) {
    size_ = std::max(kMinSize, size_ / 2);
    last_decrease_time_ = completion_time;
  } else {
    size_ = std::min(kMaxSize, size_ + 1);
  }
}

std::chrono::nanoseconds compute_call_pause(std::chrono::nanoseconds latency,
                                            std::chrono::nanoseconds target_latency) {
  constexpr int kExcessMultiplier = 4;
  constexpr std::chrono::nanoseconds kMaxPause = std::chrono::seconds(2);
  if (target_latency.count() == 0 || latency <= target_latency) return {};
  return std::min(kMaxPause, (latency - target_latency) * kExcessMultiplier);
}

RateLimiter::RateLimiter(uint32_t operations_per_second)
    : interval_(operations_per_second == 0 ? 0 : std::nano::den / operations_per_second) {}

TimePoint RateLimiter::reserve_slot(TimePoint now) {
  // Unused slots of this age stay available, which makes up for the lateness of sleep_until.
  constexpr std::chrono::milliseconds kBurstDuration{10};
  const std::lock_guard lock(mutex_);
  next_slot_ = std::max(next_slot_, now - kBurstDuration);
  return std::exchange(next_slot_, next_slot_ + interval_);
}

}  // namespace nsrebuild::store
