#include "base/time_text.h"

#include <fmt/chrono.h>

namespace nsrebuild {

std::string format_time(uint32_t seconds) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t{seconds}));
}

}  // namespace nsrebuild
