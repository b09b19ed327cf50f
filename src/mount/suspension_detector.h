// Tells whether the process was stopped or frozen. librados counts that time toward its timeouts.
// Thread-safe.
#pragma once

#include <mutex>

#include "engine/runtime.h"

namespace nsrebuild::mount {

class SuspensionDetector {
 public:
  explicit SuspensionDetector(engine::Runtime& runtime) : runtime_(runtime) {}

  // Call it about once per second, from a thread that never blocks. Returns when the latest suspension ended.
  engine::Duration record_tick() {
    const std::lock_guard lock(mutex_);
    const engine::Duration now = runtime_.get_monotonic_time();
    if (now - std::exchange(ticked_at_, now) > kMinSuspension) resumed_at_ = now;
    return resumed_at_;
  }

 private:
  static constexpr std::chrono::seconds kMinSuspension{5};

  engine::Runtime& runtime_;
  std::mutex mutex_;
  engine::Duration ticked_at_ = runtime_.get_monotonic_time();
  engine::Duration resumed_at_{};
};

}  // namespace nsrebuild::mount
