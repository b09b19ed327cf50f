// The mtime of an object that a job or its mount has written ends in a fixed number of nanoseconds.
#pragma once

#include <cstdint>

namespace nsrebuild::evidence {

constexpr uint64_t kNanosecondsPerMillisecond = 1'000'000;
constexpr uint64_t kOwnMtimeRemainderNs = 373;

constexpr bool has_own_mtime(uint64_t mtime_ns) {
  return mtime_ns % kNanosecondsPerMillisecond == kOwnMtimeRemainderNs;
}

}  // namespace nsrebuild::evidence
