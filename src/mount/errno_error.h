// The error that a filesystem operation returns to the calling program.
#pragma once

#include <system_error>

namespace nsrebuild::mount {

class ErrnoError : public std::system_error {
 public:
  explicit ErrnoError(int error_number) : std::system_error(error_number, std::generic_category()) {}
};

}  // namespace nsrebuild::mount
