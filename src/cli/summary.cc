#include "cli/summary.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

namespace nsrebuild::cli {

std::string format_summary(const planner::PlanSummary& summary) {
  std::string text = fmt::format("The repaired tree has {} files and {} directories.\n", summary.file_count,
                                 summary.directory_count);
  text += summary.object_change_count == 0
              ? "The plan has nothing to change in the tree.\n"
              : fmt::format("The plan repairs {} directories and changes {} objects.\n",
                            summary.planned_directory_count, summary.object_change_count);
  for (const auto& [finding, count] : summary.finding_counts) {
    const audit::FindingInfo& info = audit::get_finding_info(finding);
    text += fmt::format("  {:>10}  {:<26} {}\n", count, info.code, info.problem);
  }
  return text;
}

nlohmann::ordered_json make_summary_json(const planner::PlanSummary& summary) {
  nlohmann::ordered_json findings = nlohmann::ordered_json::object();
  for (const auto& [finding, count] : summary.finding_counts) {
    findings[std::string(audit::get_finding_info(finding).code)] = count;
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
          {"findings", std::move(findings)},
          {"journals", std::move(journals)}};
}

void confirm_action(const std::string& question) {
  // No request is running, so a signal has nothing to pause.
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  std::fflush(stdout);
  fmt::print(stderr, "{} [y/N] ", question);
  std::string line;
  if (!std::getline(std::cin, line)) fmt::print(stderr, "\n");
  const std::string answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line));
  if (answer == "y" || answer == "yes") return;
  throw Error("not confirmed; the job is kept, so repeat the command, with --yes to skip the question",
              ExitCode::kPaused);
}

}  // namespace nsrebuild::cli
