#include "cli/summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace nsrebuild::cli {

namespace {

using audit::Finding;
using audit::Severity;
using FindingCounts = std::map<Finding, uint64_t>;

constexpr size_t kMaxPrintedProjectCount = 20;

uint64_t sum_counts(const FindingCounts& counts,
                    const std::function<bool(const audit::FindingInfo&)>& is_included) {
  uint64_t total = 0;
  for (const auto& [finding, count] : counts)
    total += is_included(audit::get_finding_info(finding)) ? count : 0;
  return total;
}

std::string format_findings(const FindingCounts& counts, Severity severity, std::string_view heading) {
  std::string rows;
  for (const auto& [finding, count] : counts) {
    const audit::FindingInfo& info = audit::get_finding_info(finding);
    if (info.severity == severity)
      rows += fmt::format("  {:>10}  {:<22} {}\n", count, info.code, info.problem);
  }
  return rows.empty() ? "" : fmt::format("\n{}:\n{}", heading, rows);
}

std::string format_lost_journal_ranges(const std::vector<merge::JournalReport>& journals) {
  std::string text;
  for (const merge::JournalReport& journal : journals) {
    if (journal.is_purge_queue || (!journal.is_header_lost && journal.lost_ranges.empty())) continue;
    uint64_t lost_bytes = 0;
    for (const auto& [begin, end] : journal.lost_ranges) lost_bytes += end - begin;
    text +=
        fmt::format("              journal of rank {}: {}{} bytes lost in {} ranges, {} entries salvaged\n",
                    journal.rank, journal.is_header_lost ? "header and " : "", lost_bytes,
                    journal.lost_ranges.size(), journal.entry_count);
  }
  return text;
}

std::string format_projects(const std::vector<planner::ProjectSummary>& projects) {
  if (projects.empty()) return "";
  constexpr std::string_view kRow = "  {:>10} {:>10} {:>10} {:>11} {:>10}  {}\n";
  std::string text = "\nBy top-level directory:\n" + fmt::format(kRow, "rebuilt", "moved", "lost+found",
                                                                 "owners lost", "links lost", "directory");
  for (const planner::ProjectSummary& project :
       std::span(projects).first(std::min(projects.size(), kMaxPrintedProjectCount))) {
    const auto count_finding = [&](Finding finding) {
      return sum_counts(project.finding_counts, [&](const auto& info) { return info.finding == finding; });
    };
    text += fmt::format(kRow, count_finding(Finding::kDentryRestored), count_finding(Finding::kMoved),
                        sum_counts(project.finding_counts,
                                   [](const auto& info) { return info.severity == Severity::kLostFound; }),
                        count_finding(Finding::kAttributesLost), count_finding(Finding::kLinkCount),
                        escape_name(project.name));
  }
  if (projects.size() > kMaxPrintedProjectCount) text += "  `nsrebuild report` lists the others.\n";
  return text;
}

nlohmann::ordered_json make_findings_json(const FindingCounts& counts) {
  nlohmann::ordered_json findings = nlohmann::ordered_json::object();
  for (const auto& [finding, count] : counts)
    findings[std::string(audit::get_finding_info(finding).code)] = count;
  return findings;
}

}  // namespace

std::string format_summary(const planner::PlanSummary& summary) {
  std::string text = fmt::format("The repaired tree has {} files and {} directories.\n", summary.file_count,
                                 summary.directory_count);
  text += summary.object_change_count == 0
              ? "The plan has nothing to change in the tree.\n"
              : fmt::format("The plan repairs {} directories and changes {} objects.\n",
                            summary.planned_directory_count, summary.object_change_count);
  text += format_findings(summary.finding_counts, Severity::kRepaired, "Repaired");
  text += format_findings(summary.finding_counts, Severity::kReview, "To review");
  text += format_findings(summary.finding_counts, Severity::kLostFound, "Sent to lost+found");
  text += format_findings(summary.finding_counts, Severity::kLost, "Lost for good");
  text += format_lost_journal_ranges(summary.journals) + format_projects(summary.projects);
  return summary.finding_counts.empty() ? text : text + "\n";
}

nlohmann::ordered_json make_summary_json(const planner::PlanSummary& summary) {
  nlohmann::ordered_json projects = nlohmann::ordered_json::array();
  for (const planner::ProjectSummary& project : summary.projects) {
    projects.push_back(
        {{"name", escape_name(project.name)}, {"findings", make_findings_json(project.finding_counts)}});
  }
  nlohmann::ordered_json journals = nlohmann::ordered_json::array();
  for (const merge::JournalReport& journal : summary.journals) {
    journals.push_back({{"rank", journal.rank},
                        {"kind", journal.is_purge_queue ? "purge_queue" : "journal"},
                        {"is_header_lost", journal.is_header_lost},
                        {"entry_count", journal.entry_count},
                        {"lost_ranges", journal.lost_ranges}});
  }
  return {{"file_count", summary.file_count},
          {"directory_count", summary.directory_count},
          {"planned_directory_count", summary.planned_directory_count},
          {"object_change_count", summary.object_change_count},
          {"findings", make_findings_json(summary.finding_counts)},
          {"projects", std::move(projects)},
          {"journals", std::move(journals)}};
}

}  // namespace nsrebuild::cli
