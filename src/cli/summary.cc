#include "cli/summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/advice.h"
#include "cli/loss_summary.h"
#include "cli/units.h"
#include "recovery/inherited_evidence.h"
#include "recovery/replica_comparison.h"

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

std::string format_lost_journal_ranges(const evidence::JournalReport& journal) {
  constexpr size_t kMaxPrintedRangeCount = 3;
  if (journal.is_purge_queue || (!journal.is_header_lost && journal.lost_ranges.empty())) return "";
  std::vector<std::string> losses;
  if (journal.is_header_lost) losses.emplace_back("its header");
  uint64_t lost_bytes = 0;
  std::vector<std::string> ranges;
  for (const auto& [begin, end] : journal.lost_ranges) {
    lost_bytes += end - begin;
    if (ranges.size() <= kMaxPrintedRangeCount) {
      ranges.push_back(
          ranges.size() < kMaxPrintedRangeCount
              ? fmt::format("{:#x}-{:#x}", begin, end)
              : fmt::format("{} more ranges", journal.lost_ranges.size() - kMaxPrintedRangeCount));
    }
  }
  if (lost_bytes > 0)
    losses.push_back(fmt::format("{} at {}", format_bytes(lost_bytes), fmt::join(ranges, ", ")));
  return fmt::format("  The journal of rank {} has lost {}. Entries salvaged: {}.\n", journal.rank,
                     fmt::join(losses, " and "), journal.entry_count);
}

// Says what the job's options mean for this plan.
std::string format_option_notes(const FindingCounts& counts, const evidence::Settings& settings) {
  // --restart keeps no option of the replaced job.
  const std::string both_options = "--prefer-dentries --infer-owners";
  std::string text;
  if (counts.contains(Finding::kAttributesLost)) {
    text += settings.infer_owners
                ? "Inodes with lost attributes get an owner where the evidence names only "
                  "one user (--infer-owners).\n"
                  "The others become accessible to root only.\n"
                : fmt::format(
                      "Inodes with lost attributes become accessible to root only. `nsrebuild "
                      "report` shows their likely\n"
                      "owners. `--restart {}` applies those for which the evidence "
                      "names only one user.\n",
                      settings.prefer_dentries ? both_options : "--infer-owners");
  }
  if (counts.contains(Finding::kDescendantOverride)) {
    text += settings.prefer_dentries ? "Dentries win against descendants' backtraces (--prefer-dentries).\n"
                                     : fmt::format(
                                           "Descendants' newer backtraces win against dentries. If "
                                           "cephfs-data-scan has ever run on this\n"
                                           "filesystem, use `--restart {}`.\n",
                                           settings.infer_owners ? both_options : "--prefer-dentries");
  }
  return text.empty() ? "" : "\n" + text;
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
  if (rows.size() > kMaxPrintedProjectCount) text += "  `nsrebuild report` lists more directories.\n";
  return text + "  * At most: a symlink that has lost its target comes back as an empty file.\n";
}

nlohmann::ordered_json make_findings_json(const FindingCounts& counts) {
  nlohmann::ordered_json findings = nlohmann::ordered_json::object();
  for (const auto& [finding, count] : counts)
    findings[std::string(audit::get_finding_info(finding).code)] = count;
  return findings;
}

std::string format_unrepaired_findings(const plan::PlanSummary& summary) {
  std::string text = format_findings(summary.finding_counts, Severity::kReview, "To review");
  text +=
      format_findings(summary.finding_counts, Severity::kLostFound,
                      "Sent to lost+found (a directory counts once, and takes everything below it along)");
  text += format_findings(summary.finding_counts, Severity::kLost, "Lost for good");
  for (const evidence::JournalReport& journal : summary.journals) text += format_lost_journal_ranges(journal);
  return text;
}

// By job number. A later plan does not find the damage that these have repaired.
std::map<uint64_t, plan::PlanSummary> read_replaced_summaries(const job::RecoveryJob& job) {
  std::map<uint64_t, plan::PlanSummary> summaries;
  recovery::for_each_readable_predecessor(job, [&](const job::RecoveryJob& predecessor) {
    if (!predecessor.get_control_object().read_control().has_started_publication) return;
    if (auto summary = predecessor.read_plan_summary())
      summaries[predecessor.get_number()] = std::move(*summary);
  });
  return summaries;
}

std::string format_replaced_summaries(const job::RecoveryJob& job) {
  std::string text;
  for (const auto& [number, summary] : read_replaced_summaries(job)) {
    const std::string findings = format_unrepaired_findings(summary) + format_losses(summary);
    if (findings.empty()) continue;
    text += fmt::format(
        "\nThe writes of the replaced job {0} stay, so the counts above lack the findings that it has "
        "published.\nIts whole plan had these; `nsrebuild audit --job {0}` lists them:\n{1}",
        number, findings);
  }
  return text;
}

}  // namespace

std::string format_summary(const job::RecoveryJob& job) {
  const plan::PlanSummary summary = job.read_plan_summary().value();
  std::string text = fmt::format("The repaired tree has {} files and {} directories.\n", summary.file_count,
                                 summary.directory_count);
  text += summary.object_change_count == 0
              ? "The plan has nothing to change in the tree.\n"
              : fmt::format("The plan repairs {} directories and changes {} objects.\n",
                            summary.planned_directory_count, summary.object_change_count);
  text += format_findings(summary.finding_counts, Severity::kRepaired, "Repaired");
  text += format_unrepaired_findings(summary);
  text += format_projects(summary.projects);
  text += format_losses(summary);
  text += format_option_notes(summary.finding_counts, job.get_parameters().settings);
  const std::string replaced_text = format_replaced_summaries(job);
  if (!summary.finding_counts.empty() || !replaced_text.empty()) text += replaced_text + "\n";
  return complete_advised_commands(text) + format_unread_replicas(job);
}

std::string format_unread_replicas(const job::RecoveryJob& job) {
  constexpr size_t kMaxPrintedPgCount = 20;
  std::vector<std::string> pg_ids = recovery::read_unread_replica_pgs(job);
  if (pg_ids.empty()) return "";
  if (pg_ids.size() > kMaxPrintedPgCount) {
    pg_ids.resize(kMaxPrintedPgCount);
    pg_ids.emplace_back("and more, which `--format json` lists");
  }
  return fmt::format(
      "The repair replaces copies that could not be compared, because an OSD was down or recovering. PGs: "
      "{}\n",
      fmt::join(pg_ids, " "));
}

nlohmann::ordered_json make_replaced_plans_json(const job::RecoveryJob& job) {
  nlohmann::ordered_json plans = nlohmann::ordered_json::array();
  for (const auto& [number, summary] : read_replaced_summaries(job))
    plans.push_back({{"job", number}, {"plan", make_summary_json(summary)}});
  return plans;
}

nlohmann::ordered_json make_summary_json(const plan::PlanSummary& summary) {
  nlohmann::ordered_json projects = nlohmann::ordered_json::array();
  for (const plan::ProjectSummary& project : summary.projects) {
    projects.push_back({{"name", escape_name(project.name)},
                        {"findings", make_findings_json(project.finding_counts)},
                        {"possible_symlink_count", project.possible_symlink_count},
                        {"missing_entry_count", project.missing_entry_count}});
  }
  nlohmann::ordered_json journals = nlohmann::ordered_json::array();
  for (const evidence::JournalReport& journal : summary.journals) {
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
          {"losses", make_losses_json(summary)},
          {"projects", std::move(projects)},
          {"journals", std::move(journals)}};
}

}  // namespace nsrebuild::cli
