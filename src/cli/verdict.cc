#include "cli/verdict.h"

#include <fmt/format.h>

namespace nsrebuild::cli {
namespace {

using audit::Finding;

struct Cause {
  Finding finding;
  std::string_view singular;
  std::string_view plural;
};

constexpr auto kCauses = std::to_array<Cause>({
    {Finding::kFragmentMissing, "directory lacks a dirfrag", "directories lack dirfrags"},
    {Finding::kFnodeCorrupt, "directory has a corrupt header", "directories have corrupt headers"},
    {Finding::kDentryCorrupt, "directory has corrupt entries", "directories have corrupt entries"},
    {Finding::kDataMissing, "file has lost objects", "files have lost objects"},
    {Finding::kInodeTable, "inode table is unreadable or outdated",
     "inode tables are unreadable or outdated"},
    {Finding::kSnapTable, "snap table is unreadable or outdated", "snap tables are unreadable or outdated"},
    {Finding::kPurgeQueueDamaged, "purge queue is unreadable", "purge queues are unreadable"},
});

// These name a limit of what can be known, or what an MDS also leaves in a filesystem that works.
bool is_doubt(Finding finding) {
  return finding == Finding::kJournalTorn || finding == Finding::kReplicaUnreadable ||
         finding == Finding::kBacktraceStale;
}

size_t count_journals(const plan::PlanSummary& summary) {
  return std::ranges::count(summary.journals, false, &evidence::JournalReport::is_purge_queue);
}

std::string format_no_damage(const plan::PlanSummary& summary) {
  std::vector<std::string> doubts;
  if (const auto torn = summary.finding_counts.find(Finding::kJournalTorn);
      torn != summary.finding_counts.end()) {
    doubts.push_back(fmt::format("the last entry of {} is torn, as a crash can leave it",
                                 torn->second == 1 ? "a journal" : fmt::format("{} journals", torn->second)));
  }
  // A hole leaves the same evidence as a lost object.
  if (const auto files = summary.finding_counts.find(Finding::kDataUncertain);
      files != summary.finding_counts.end()) {
    doubts.push_back(fmt::format("{} {} zeros where data was either never written or lost", files->second,
                                 files->second == 1 ? "file has" : "files have"));
  }
  if (!doubts.empty())
    return fmt::format("No damage, with {}: {}.", doubts.size() == 1 ? "one doubt" : "two doubts",
                       fmt::join(doubts, "; "));
  const size_t count = count_journals(summary);
  return fmt::format("No damage: {} complete, and no dirfrag is missing.",
                     count == 1 ? "the journal is" : fmt::format("{} journals are", count));
}

std::string format_causes(const plan::PlanSummary& summary) {
  const FindingCounts counts = count_damage_findings(summary);
  std::vector<std::string> causes;
  std::vector<uint32_t> incomplete_ranks;
  for (const evidence::JournalReport& journal : summary.journals) {
    if (!journal.is_purge_queue && (journal.is_header_lost || !journal.lost_ranges.empty()))
      incomplete_ranks.push_back(journal.rank);
  }
  if (const size_t count = incomplete_ranks.size(); count > 0) {
    const size_t total_count = count_journals(summary);
    causes.push_back(total_count == 1 ? "the journal is incomplete"
                                      : fmt::format("{} of {} journals {} incomplete", count, total_count,
                                                    count == 1 ? "is" : "are"));
  }
  for (const uint32_t rank : summary.unreplayable_ranks.value_or(std::vector<uint32_t>{})) {
    if (std::ranges::count(incomplete_ranks, rank) == 0)
      causes.push_back(fmt::format("the journal of rank {} is outdated or cannot be replayed", rank));
  }
  for (const Cause& cause : kCauses) {
    if (const auto found = counts.find(cause.finding); found != counts.end())
      causes.push_back(
          fmt::format("{} {}", found->second, found->second == 1 ? cause.singular : cause.plural));
    // The MDS purges the dirfrags of a deleted directory, and stores those of a new one late.
    if (cause.finding == Finding::kFragmentMissing && counts.contains(cause.finding) &&
        !summary.assessment->journals.empty())
      causes.back() += " (lost, deleted, or never flushed)";
  }
  if (causes.empty()) return "the stored metadata has faults that replay does not repair";
  return fmt::format("{}", fmt::join(causes, "; "));
}

}  // namespace

FindingCounts count_damage_findings(const plan::PlanSummary& summary) {
  FindingCounts counts = summary.finding_counts;
  if (!summary.assessment) return counts;
  for (const auto& [finding, count] : summary.assessment->replay_counts) {
    if ((counts[finding] -= count) == 0) counts.erase(finding);
  }
  return counts;
}

Verdict get_verdict(const plan::PlanSummary& summary) {
  if (!summary.assessment) return Verdict::kUnknown;
  const FindingCounts counts = count_damage_findings(summary);
  const bool has_unreplayable_journal = summary.unreplayable_ranks && !summary.unreplayable_ranks->empty();
  const auto qualify_verdict = [&](Verdict verdict) {
    return summary.unreplayable_ranks ? verdict : Verdict::kUnknown;
  };
  if (std::ranges::all_of(counts, is_doubt, &FindingCounts::value_type::first))
    return has_unreplayable_journal ? Verdict::kRepairable : qualify_verdict(Verdict::kNoDamage);
  if (!has_unreplayable_journal && std::ranges::all_of(counts, [](const auto& entry) {
        return is_doubt(entry.first) || entry.first == Finding::kDataUncertain ||
               entry.first == Finding::kSnapshotUncertain;
      }))
    return qualify_verdict(Verdict::kDataUncertain);
  const bool is_repairable = std::ranges::all_of(counts, [](const auto& entry) {
    return audit::get_finding_info(entry.first).severity == audit::Severity::kRepaired;
  });
  return is_repairable ? Verdict::kRepairable : Verdict::kDamaged;
}

std::string_view get_verdict_name(Verdict verdict) {
  constexpr std::array kNames = {"unknown", "no-damage", "data-uncertain", "repairable", "damaged"};
  return kNames.at(static_cast<size_t>(verdict));
}

std::string format_verdict(const plan::PlanSummary& summary) {
  switch (get_verdict(summary)) {
    case Verdict::kUnknown:
      return "No verdict: an earlier release made this plan, and did not prove that replay repairs "
             "everything.";
    case Verdict::kNoDamage:
      return format_no_damage(summary);
    case Verdict::kDataUncertain:
      return "No damage to the metadata, but some files or snapshots may have lost data.";
    case Verdict::kRepairable:
      return fmt::format("Damaged, and repairable without a known loss: {}.", format_causes(summary));
    default:
      return fmt::format("Damaged: {}.", format_causes(summary));
  }
}

}  // namespace nsrebuild::cli
