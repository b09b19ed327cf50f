#include "cli/units.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace nsrebuild::cli {
namespace {

std::string format_scaled(uint64_t amount, double base, const std::array<std::string_view, 5>& suffixes) {
  auto value = static_cast<double>(amount);
  size_t exponent = 0;
  for (; value >= 999.5 && exponent + 1 < suffixes.size(); ++exponent) value /= base;
  const int decimal_count = exponent == 0 ? 0 : int{value < 99.95} + int{value < 9.995};
  return fmt::format("{:.{}f}{}", value, decimal_count, suffixes.at(exponent));
}

}  // namespace

std::string format_count(uint64_t count) { return format_scaled(count, 1000, {"", "k", "M", "G", "T"}); }

std::string format_bytes(uint64_t bytes) {
  return format_scaled(bytes, 1024, {" bytes", " KiB", " MiB", " GiB", " TiB"});
}

std::string format_duration(double seconds) {
  const int64_t whole = std::llround(seconds);
  if (whole < 10) return fmt::format("{:.1f} s", seconds);
  if (whole < 60) return fmt::format("{} s", whole);
  if (whole < 3600) return fmt::format("{} min {} s", whole / 60, whole % 60);
  return fmt::format("{} h {} min", whole / 3600, whole / 60 % 60);
}

}  // namespace nsrebuild::cli
