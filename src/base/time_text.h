#pragma once

#include <cstdint>
#include <string>

namespace nsrebuild {

// `seconds` count from the epoch. For example "2027-01-10 19:51:22 UTC".
std::string format_time(uint32_t seconds);

}  // namespace nsrebuild
