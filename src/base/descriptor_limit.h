#pragma once

#include <sys/resource.h>

namespace nsrebuild {

// Raises the soft limit on file descriptors, which is usually 1,024, to the hard limit. Returns that limit.
inline rlim_t raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return RLIM_INFINITY;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

}  // namespace nsrebuild
