// The error that a filesystem operation returns to the calling program.
#pragma once

#include <system_error>

namespace nsrebuild::mount {

class ErrnoError : public std::system_error {
 public:
  explicit ErrnoError(int error_number) : std::system_error(error_number, std::generic_category()) {}
};

// Marks an error after which the write may have taken effect, or may still do so.
struct UnknownOutcome {};

template <class Cause>
struct InterruptedWriteError : Cause, UnknownOutcome {
  explicit InterruptedWriteError(const Cause& cause) : Cause(cause) {}
};

}  // namespace nsrebuild::mount
