// Lists that take few lines of a terminal.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace nsrebuild::cli {

struct ListLimit {
  size_t line_count = SIZE_MAX;
  uint64_t total_count = 0;  // The number of items, if the caller has only some of them.
};

// Returns lines with `heading` and then `items`, which commas separate and no line break splits. The later
// lines are indented. Items beyond `limit` are counted, as in "and 3 more".
std::string format_wrapped_list(std::string heading, std::span<const std::string> items,
                                ListLimit limit = {});

}  // namespace nsrebuild::cli
