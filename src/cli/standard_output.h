// The end of an export to stdout.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

namespace nsrebuild::cli {

// Throws unless everything that was printed is durable. A pipe, a socket or a terminal cannot be
// synchronized.
inline void sync_standard_output(std::string_view description) {
  if (std::fflush(stdout) != 0 || (fsync(STDOUT_FILENO) != 0 && errno != EINVAL && errno != EROFS))
    throw fmt::system_error(errno, "cannot write {}", description);
}

}  // namespace nsrebuild::cli
