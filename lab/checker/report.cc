#include "lab/checker/report.h"

#include <fmt/format.h>

#include <array>

namespace nsrebuild::lab {

void CheckReport::add_violation(Violation violation, std::string_view description) {
  constexpr uint64_t kExamplesPerKind = 3;
  if (++violation_counts[violation] > kExamplesPerKind) return;
  examples.push_back(fmt::format("{}: {}", get_violation_name(violation), description));
}

void CheckReport::add_report(const CheckReport& other) {
  constexpr size_t kMaxExampleCount = 30;
  file_count += other.file_count;
  directory_count += other.directory_count;
  data_object_count += other.data_object_count;
  lost_and_found_count += other.lost_and_found_count;
  for (const auto& [violation, count] : other.violation_counts) violation_counts[violation] += count;
  for (const std::string& example : other.examples) {
    if (examples.size() < kMaxExampleCount) examples.push_back(example);
  }
}

std::string_view get_violation_name(Violation violation) {
  constexpr std::array kNames{"missing_entry",   "unexpected_entry",  "needless_lost_and_found",
                              "damaged_dirfrag", "wrong_attributes",  "wrong_statistics",
                              "wrong_backtrace", "wrong_data_object", "free_inode"};
  return kNames.at(static_cast<size_t>(violation));
}

}  // namespace nsrebuild::lab
