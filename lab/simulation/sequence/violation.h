// The exception with which a check ends a simulated sequence.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace nsrebuild::lab {

// It is no Error, since a command may end with any Error.
class Violation : public std::runtime_error {
 public:
  template <class... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace nsrebuild::lab
