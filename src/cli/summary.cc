#include "cli/summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "backup/selection.h"
#include "base/text.h"
#include "cli/advice.h"
#include "cli/journal_summary.h"
#include "cli/loss_summary.h"
#include "cli/summary_details.h"
#include "cli/verdict.h"
#include "cli/wrapped_list.h"
#include "recovery/inherited_evidence.h"
#include "recovery/replica_comparison.h"

namespace nsrebuild::cli {

namespace {

using audit::Finding;
using audit::Severity;
using Json = nlohmann::ordered_json;

constexpr size_t kMaxListLineCount = 3;

std::string format_finding_counts(const FindingCounts& counts, Severity severity, std::string heading) {
  std::vector<std::string> items;
  for (const auto& [finding, count] : counts) {
    const audit::FindingInfo& info = audit::get_finding_info(finding);
    if (info.severity == severity) items.push_back(fmt::format("{} {}", count, info.code));
  }
  return items.empty() ? "" : format_wrapped_list(std::move(heading), items);
}

std::string format_findings(const plan::PlanSummary& summary) {
  const FindingCounts counts = count_damage_findings(summary);
  std::string text = format_finding_counts(counts, Severity::kLost, "Lost for good:") +
                     format_finding_counts(counts, Severity::kLostFound, "In lost+found:") +
                     format_finding_counts(counts, Severity::kReview, "To review:");
  uint64_t repaired_count = 0;
  uint64_t replay_count = 0;
  for (const auto& [finding, count] : summary.finding_counts) {
    const uint64_t damage_count = counts.contains(finding) ? counts.at(finding) : 0;
    replay_count += count - damage_count;
    if (audit::get_finding_info(finding).severity == Severity::kRepaired) repaired_count += damage_count;
  }
  std::vector<std::string> totals;
  if (repaired_count > 0) totals.push_back(fmt::format("{} repaired", repaired_count));
  if (replay_count > 0) totals.push_back(fmt::format("{} of ordinary replay", replay_count));
  if (!totals.empty()) text += format_wrapped_list("Findings that need no review:", totals);
  if (!counts.contains(Finding::kNoBacktrace) && summary.finding_counts.contains(Finding::kNoBacktrace)) {
    text += fmt::format(
        "Files whose creation was never journaled: {}. Replay drops them; the repair keeps them in "
        "lost+found.\n",
        summary.finding_counts.at(Finding::kNoBacktrace));
  }
  if (counts.contains(Finding::kBacktraceStale) && get_verdict(summary) == Verdict::kNoDamage) {
    text += fmt::format(
        "Stale backtraces, which an MDS can leave and replay keeps: {}. The repair rewrites them.\n",
        counts.at(Finding::kBacktraceStale));
  }
  if (!counts.contains(Finding::kDataUncertain) && summary.finding_counts.contains(Finding::kDataUncertain)) {
    text += fmt::format(
        "Files with zeros that may be holes: {}. `nsrebuild audit --code data-uncertain` lists them.\n",
        summary.finding_counts.at(Finding::kDataUncertain));
  }
  return text.empty() ? "" : "\n" + complete_advised_commands(text);
}

std::string format_incomplete_snapshots(const plan::PlanSummary& summary, size_t max_line_count) {
  std::vector<std::string> paths;
  for (const std::string& path : summary.assessment->incomplete_snapshots) paths.push_back(escape_name(path));
  if (paths.empty()) return "";
  return "\n" +
         format_wrapped_list("Incomplete snapshots:", paths,
                             {max_line_count, summary.finding_counts.at(Finding::kSnapshotIncomplete)});
}

// Says what the job's options mean for the lost attributes. --restart keeps no option of the replaced job.
std::string format_owner_note(uint64_t inode_count, const evidence::Settings& settings) {
  const std::string cause = fmt::format(
      "  Owner and mode are lost for {} {} (attributes-lost). A directory also blocks the files below it.\n",
      inode_count, inode_count == 1 ? "inode" : "inodes");
  if (settings.infer_owners) {
    return cause +
           "  Such inodes get an owner where the evidence names only one user (--infer-owners).\n"
           "  The others become accessible to root only.\n";
  }
  return cause + fmt::format(
                     "  Such inodes become accessible to root only. `nsrebuild report` shows their likely\n"
                     "  owners. `--restart {}--infer-owners` applies those for which the evidence names only "
                     "one user.\n",
                     settings.prefer_dentries ? "--prefer-dentries " : "");
}

std::string format_override_note(const evidence::Settings& settings) {
  if (settings.prefer_dentries) return "Dentries win against descendants' backtraces (--prefer-dentries).\n";
  return fmt::format(
      "Descendants' newer backtraces win against dentries. If cephfs-data-scan has ever run on this\n"
      "filesystem, use `--restart --prefer-dentries{}`.\n",
      settings.infer_owners ? " --infer-owners" : "");
}

std::string format_restoration_advice(const job::RecoveryJob& job, const plan::PlanSummary& summary) {
  if (get_verdict(summary) == Verdict::kNoDamage) return "";
  if (const std::optional<std::string> backup = backup::describe_latest_backup(job))
    return fmt::format("After reopening, `nsrebuild restore-attributes --backup latest` uses\n  {}.\n",
                       *backup);
  return summary.finding_counts.contains(Finding::kAttributesLost)
             ? "After reopening, `nsrebuild restore-attributes --infer` gives access back.\n"
             : "";
}

// Everything between the verdict and the next command.
std::string format_plan(const plan::PlanSummary& summary, const evidence::Settings& settings,
                        bool shows_details) {
  const size_t max_line_count = shows_details ? SIZE_MAX : kMaxListLineCount;
  const FindingCounts counts = count_damage_findings(summary);
  std::string text = summary.assessment ? format_work_to_redo(summary, max_line_count) : "";
  const bool has_damage = get_verdict(summary) != Verdict::kNoDamage;
  std::string access = has_damage ? format_blocked_directories(summary) : "";
  if (counts.contains(Finding::kAttributesLost))
    access += complete_advised_commands(format_owner_note(counts.at(Finding::kAttributesLost), settings));
  if (!access.empty()) text += "\n" + access;
  if (has_damage) text += format_losses(summary);
  if (summary.assessment) text += format_incomplete_snapshots(summary, max_line_count);
  text += format_findings(summary);
  if (counts.contains(Finding::kDescendantOverride)) text += format_override_note(settings);
  return shows_details ? text + format_summary_details(summary) : text;
}

Json make_findings_json(const FindingCounts& counts) {
  Json findings = Json::object();
  for (const auto& [finding, count] : counts)
    findings[std::string(audit::get_finding_info(finding).code)] = count;
  return findings;
}

struct ReplacedPlan {
  plan::PlanSummary summary;
  evidence::Settings settings;
};

// By job number. A later plan does not find the damage that these have repaired.
std::map<uint64_t, ReplacedPlan> read_replaced_plans(const job::RecoveryJob& job) {
  std::map<uint64_t, ReplacedPlan> plans;
  recovery::for_each_readable_predecessor(job, [&](const job::RecoveryJob& predecessor) {
    if (!predecessor.get_control_object().read_control().has_started_publication) return;
    if (auto summary = predecessor.read_plan_summary())
      plans[predecessor.get_number()] = {std::move(*summary), predecessor.get_parameters().settings};
  });
  return plans;
}

std::string format_replaced_plans(const job::RecoveryJob& job, bool shows_details) {
  std::string text;
  for (const auto& [number, plan] : read_replaced_plans(job)) {
    if (get_verdict(plan.summary) == Verdict::kNoDamage) continue;
    text +=
        complete_advised_commands(fmt::format(
            "\nThe writes of the replaced job {0} stay, so the counts above lack the findings that it has "
            "published.\nIts whole plan had these; `nsrebuild audit --job {0}` lists them:\n{1}\n",
            number, format_verdict(plan.summary))) +
        format_plan(plan.summary, plan.settings, shows_details);
  }
  return text;
}

std::string format_headline(const job::RecoveryJob& job, const plan::PlanSummary& summary,
                            bool has_earlier_damage) {
  if (has_earlier_damage && get_verdict(summary) == Verdict::kNoDamage)
    return "Damaged: a replaced job has repaired the damage, and this one has found no more.";
  return format_verdict(summary) + (can_mds_replay(job) ? " An MDS can replay this." : "");
}

}  // namespace

bool can_mds_replay(const job::RecoveryJob& job) {
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  if (!summary || get_verdict(*summary) != Verdict::kNoDamage) return false;
  const job::Control control = job.get_control_object().read_control();
  // An MDS also marks its rank for a corrupt session map, which no finding covers.
  return control.phase == job::Phase::kPlanning && !control.has_writes() &&
         read_replaced_plans(job).empty() &&
         job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name).damaged_ranks.empty();
}

std::string format_summary(const job::RecoveryJob& job, bool shows_details) {
  const plan::PlanSummary summary = job.read_plan_summary().value();
  const std::string replaced_text = format_replaced_plans(job, shows_details);
  std::string text = fmt::format("{}\nThe repaired tree has {} files and {} directories.\n",
                                 format_headline(job, summary, !replaced_text.empty()), summary.file_count,
                                 summary.directory_count);
  text += format_plan(summary, job.get_parameters().settings, shows_details) + replaced_text;
  // The text above has paths, which may look like commands.
  std::string advice = format_restoration_advice(job, summary);
  if (!shows_details && !summary.finding_counts.empty())
    advice += "`nsrebuild status --details` shows more.\n";
  return text + complete_advised_commands(advice) + format_unread_replicas(job) + "\n";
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

Json make_replaced_plans_json(const job::RecoveryJob& job) {
  Json plans = Json::array();
  for (const auto& [number, plan] : read_replaced_plans(job))
    plans.push_back({{"job", number}, {"plan", make_summary_json(plan.summary)}});
  return plans;
}

Json make_summary_json(const plan::PlanSummary& summary) {
  Json projects = Json::array();
  for (const plan::ProjectSummary& project : summary.projects) {
    projects.push_back({{"name", escape_name(project.name)},
                        {"findings", make_findings_json(project.finding_counts)},
                        {"possible_symlink_count", project.possible_symlink_count},
                        {"missing_entry_count", project.missing_entry_count}});
  }
  Json document = {{"verdict", get_verdict_name(get_verdict(summary))},
                   {"file_count", summary.file_count},
                   {"directory_count", summary.directory_count},
                   {"planned_directory_count", summary.planned_directory_count},
                   {"object_change_count", summary.object_change_count},
                   {"findings", make_findings_json(summary.finding_counts)},
                   {"losses", make_losses_json(summary)},
                   {"projects", std::move(projects)},
                   {"journals", make_journals_json(summary)}};
  if (!summary.assessment) return document;
  document["replay_findings"] = make_findings_json(summary.assessment->replay_counts);
  document["uncertain_subtrees"] = make_subtrees_json(*summary.assessment);
  Json& snapshots = document["incomplete_snapshots"] = Json::array();
  for (const std::string& path : summary.assessment->incomplete_snapshots)
    snapshots.push_back(escape_name(path));
  return document;
}

}  // namespace nsrebuild::cli
