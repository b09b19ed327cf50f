#include "cli/summary_details.h"

#include <fmt/format.h>

#include <functional>

#include "base/text.h"
#include "cli/journal_summary.h"
#include "cli/loss_summary.h"
#include "cli/verdict.h"

namespace nsrebuild::cli {
namespace {

using audit::Finding;
using audit::Severity;

constexpr size_t kMaxPrintedProjectCount = 20;

uint64_t sum_counts(const FindingCounts& counts,
                    const std::function<bool(const audit::FindingInfo&)>& is_included) {
  uint64_t total = 0;
  for (const auto& [finding, count] : counts)
    total += is_included(audit::get_finding_info(finding)) ? count : 0;
  return total;
}

std::string format_findings(const FindingCounts& counts, std::optional<Severity> severity,
                            std::string_view heading) {
  std::string rows;
  for (const auto& [finding, count] : counts) {
    const audit::FindingInfo& info = audit::get_finding_info(finding);
    if (info.severity == severity.value_or(info.severity))
      rows += fmt::format("  {:>10}  {:<22} {}\n", count, info.code, info.problem);
  }
  return rows.empty() ? "" : fmt::format("\n{}:\n{}", heading, rows);
}

std::string format_projects(const std::vector<plan::ProjectSummary>& projects) {
  const auto format_row = [](const auto& cells, std::string_view name) {
    return fmt::format("  {:>10}  {}\n", fmt::join(cells, " "), name);
  };
  std::vector<std::string> rows;
  for (const plan::ProjectSummary& project : projects) {
    const auto count_finding = [&](Finding finding) {
      return sum_counts(project.finding_counts, [&](const auto& info) { return info.finding == finding; });
    };
    const std::vector<uint64_t> cells = {
        count_finding(Finding::kDentryRestored),
        count_finding(Finding::kMoved),
        sum_counts(project.finding_counts,
                   [](const auto& info) { return info.severity == Severity::kLostFound; }),
        count_finding(Finding::kAttributesLost),
        project.missing_entry_count,
        project.possible_symlink_count,
        count_finding(Finding::kDataMissing)};
    if (cells != std::vector<uint64_t>(cells.size()))
      rows.push_back(format_row(cells, escape_name(project.name)));
  }
  if (rows.empty()) return "";
  std::string text = "\nInodes by top-level directory:\n";
  text += fmt::format("{:35}{:-^43}\n", "", " lost for good ");
  text +=
      format_row(std::array{"rebuilt", "moved", "lost+found", "owner,mode", "entries", "symlinks*", "data"},
                 "directory");
  text +=
      fmt::format("{}", fmt::join(std::span(rows).first(std::min(rows.size(), kMaxPrintedProjectCount)), ""));
  if (rows.size() > kMaxPrintedProjectCount) text += "  `--format json` lists more directories.\n";
  return text + "  * At most: a symlink that has lost its target comes back as an empty file.\n";
}

}  // namespace

std::string format_summary_details(const plan::PlanSummary& summary) {
  std::string text = summary.object_change_count == 0
                         ? "\nThe plan has nothing to change in the tree.\n"
                         : fmt::format("\nThe plan repairs {} directories and changes {} objects.\n",
                                       summary.planned_directory_count, summary.object_change_count);
  if (summary.assessment)
    text += format_findings(summary.assessment->replay_counts, std::nullopt, "Ordinary replay");
  const FindingCounts counts = count_damage_findings(summary);
  text += format_findings(counts, Severity::kRepaired, "Repaired");
  text += format_findings(counts, Severity::kReview, "To review");
  text +=
      format_findings(counts, Severity::kLostFound,
                      "Sent to lost+found (a directory counts once, and takes everything below it along)");
  text += format_findings(counts, Severity::kLost, "Lost for good");
  return text + format_lost_journal_ranges(summary) + format_projects(summary.projects) +
         format_loss_details(summary);
}

}  // namespace nsrebuild::cli
