// Quantities as people read them, with about three significant digits.
#pragma once

#include <cstdint>
#include <string>

namespace nsrebuild::cli {

std::string format_count(uint64_t count);     // For example "950", "12.5k" or "3.20G".
std::string format_bytes(uint64_t bytes);     // For example "1.50 GiB".
std::string format_duration(double seconds);  // For example "4.2 s", "12 min 5 s" or "3 h 20 min".

}  // namespace nsrebuild::cli
