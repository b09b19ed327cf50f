#include "planner/project_summaries.h"

#include <absl/algorithm/container.h>

#include <numeric>

#include "planner/records.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxProjectCount = 1000;

uint64_t count_findings(const plan::ProjectSummary& project) {
  return std::accumulate(project.finding_counts.begin(), project.finding_counts.end(), uint64_t{0},
                         [](uint64_t total, const auto& entry) { return total + entry.second; });
}

void keep_largest_projects(std::vector<plan::ProjectSummary>& projects) {
  absl::c_sort(projects, [](const plan::ProjectSummary& left, const plan::ProjectSummary& right) {
    return std::pair(count_findings(right), std::string_view(left.name)) <
           std::pair(count_findings(left), std::string_view(right.name));
  });
  projects.resize(std::min(projects.size(), kMaxProjectCount));
}

}  // namespace

std::vector<plan::ProjectSummary> summarize_projects(engine::DatasetReader& reader) {
  std::vector<plan::ProjectSummary> projects;
  for (auto cursor = reader.open_cursor(kProjectFindingsDataset, {}); cursor->is_valid(); cursor->advance()) {
    const auto partial = cursor->get_record();
    if (projects.empty() || projects.back().name != partial.name) {
      if (projects.size() == 2 * kMaxProjectCount) keep_largest_projects(projects);
      projects.push_back({partial.name});
    }
    projects.back().possible_symlink_count += partial.possible_symlink_count;
    projects.back().missing_entry_count += partial.missing_entry_count;
    for (const auto& [finding, count] : partial.finding_counts)
      projects.back().finding_counts[finding] += count;
  }
  keep_largest_projects(projects);
  return projects;
}

}  // namespace nsrebuild::planner
