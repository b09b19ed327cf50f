#include "cli/wrapped_list.h"

#include <fmt/format.h>

namespace nsrebuild::cli {

std::string format_wrapped_list(std::string heading, std::span<const std::string> items, ListLimit limit) {
  constexpr size_t kMaxLineLength = 100;
  constexpr std::string_view kIndentation = "   ";
  std::string text = std::move(heading);
  size_t line_begin = 0;
  size_t count = 0;
  for (size_t line_count = 1; count < items.size(); ++count) {
    if (count > 0) text += ',';
    if (text.size() - line_begin + items[count].size() >= kMaxLineLength && text != kIndentation) {
      if (count > 0 && line_count >= limit.line_count) break;
      ++line_count;
      line_begin = text.size() + 1;
      text.append("\n").append(kIndentation);
    }
    text.append(" ").append(items[count]);
  }
  if (const uint64_t total_count = std::max<uint64_t>(limit.total_count, items.size()); total_count > count)
    text += fmt::format(" and {} more", total_count - count);
  return text + "\n";
}

}  // namespace nsrebuild::cli
