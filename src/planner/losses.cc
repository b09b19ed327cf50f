#include "planner/losses.h"

#include <absl/algorithm/container.h>
#include <xxhash.h>

#include "planner/records.h"

namespace nsrebuild::planner {
namespace {

// Key: the LossKind. Partial sums. The records of one path are adjacent.
constexpr Dataset<plan::DirectoryLoss> kLossesDataset{"losses"};
constexpr size_t kMaxDirectoryCount = 100;

// Two components name a project or a home, as in /projects/genomes.
std::string truncate_path(std::string_view path) {
  const size_t first_end = path.find('/', 1);
  return std::string(first_end == std::string_view::npos ? path
                                                         : path.substr(0, path.find('/', first_end + 1)));
}

void keep_largest_losses(std::vector<plan::DirectoryLoss>& losses) {
  absl::c_sort(losses, [](const plan::DirectoryLoss& left, const plan::DirectoryLoss& right) {
    return std::tie(right.amount.count, left.path) < std::tie(left.amount.count, right.path);
  });
  losses.resize(std::min(losses.size(), kMaxDirectoryCount));
}

}  // namespace

void LossCounter::add_loss(plan::LossKind kind, std::string_view directory_path, plan::LossAmount amount) {
  if (amount.count == 0) return;
  amounts_[{kind, kind == plan::LossKind::kBlocked ? std::string(directory_path)
                                                   : truncate_path(directory_path)}] += amount;
}

void LossCounter::flush_losses(engine::TaskContext& context) {
  for (const auto& [key, amount] : std::exchange(amounts_, {})) {
    context.get_output(kLossesDataset)
        .append_record(static_cast<uint64_t>(key.first), plan::DirectoryLoss{key.second, amount});
  }
}

std::string get_project_name(std::string_view path, bool is_directory) {
  if (!path.starts_with('/')) return "/";
  const size_t end = path.find('/', 1);
  return (end == std::string_view::npos && !is_directory) || path.size() == 1
             ? "/"
             : std::string(path.substr(1, end - 1));
}

void append_project_summary(const plan::ProjectSummary& project, engine::TaskContext& context) {
  context.get_output(kProjectFindingsDataset)
      .append_record(XXH3_64bits(project.name.data(), project.name.size()), project);
}

std::map<plan::LossKind, plan::LossSummary> summarize_losses(engine::DatasetReader& reader) {
  std::map<plan::LossKind, plan::LossSummary> summaries;
  for (auto cursor = reader.open_cursor(kLossesDataset, {}); cursor->is_valid(); cursor->advance()) {
    const auto partial = cursor->get_record();
    auto& [total, directories] = summaries[static_cast<plan::LossKind>(cursor->get_key())];
    if (directories.empty() || directories.back().path != partial.path) {
      if (directories.size() == 2 * kMaxDirectoryCount) keep_largest_losses(directories);
      directories.push_back({partial.path});
    }
    directories.back().amount += partial.amount;
    total += partial.amount;
  }
  for (auto& [kind, summary] : summaries) keep_largest_losses(summary.directories);
  return summaries;
}

}  // namespace nsrebuild::planner
