// The error that a filesystem operation returns to the calling program.
#pragma once

#include <system_error>

#include "store/object_store.h"

namespace nsrebuild::mount {

class ErrnoError : public std::system_error {
 public:
  explicit ErrnoError(int error_number) : std::system_error(error_number, std::generic_category()) {}
};

// EROFS from the write fence.
class FenceError : public ErrnoError {
 public:
  // `reason` is a string literal: a clause about the inode or directory that was to be written.
  explicit FenceError(const char* reason) : ErrnoError(EROFS), reason_(reason) {}
  const char* get_reason() const { return reason_; }

 private:
  const char* reason_;
};

constexpr char kObsoleteNameReason[] = "the repaired tree does not have that name for it";

// Whether the write that gave `error` is known to have had no effect, and the next one may succeed.
inline bool is_refused_write(const store::StoreError& error) {
  const int error_number = error.get_error_number();
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EMSGSIZE;
}

// Marks an error after which the write may have taken effect, or may still do so.
struct UnknownOutcome {};

template <class Cause>
struct InterruptedWriteError : Cause, UnknownOutcome {
  explicit InterruptedWriteError(const Cause& cause) : Cause(cause) {}
};

}  // namespace nsrebuild::mount
