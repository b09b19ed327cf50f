#include "cli/journal_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/time_text.h"
#include "cli/advice.h"
#include "cli/units.h"
#include "cli/wrapped_list.h"
#include "report/audit_json.h"

namespace nsrebuild::cli {
namespace {

using Json = nlohmann::ordered_json;

// The subtrees that have the same candidate ranks.
struct SubtreeGroup {
  uint32_t start_seconds = 0;
  std::vector<std::string> paths;
  std::vector<std::string> intact_paths;
};

std::string format_group_heading(const std::vector<uint32_t>& ranks, const SubtreeGroup& group) {
  return fmt::format("  Rank {}, since {}:", fmt::join(ranks, " or "),
                     group.start_seconds == 0 ? "an unknown time" : format_time(group.start_seconds));
}

std::string format_nameless_files(const plan::DamagedJournal& journal) {
  if (journal.last_write_seconds == 0 || journal.nameless_file_count == 0) return "";
  return fmt::format("  Rank {} has left {} nameless {}, written from {} to {}.\n", journal.rank,
                     journal.nameless_file_count, journal.nameless_file_count == 1 ? "file" : "files",
                     format_time(journal.first_write_seconds), format_time(journal.last_write_seconds));
}

std::string format_lost_ranges(const evidence::JournalReport& journal) {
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

}  // namespace

std::string format_work_to_redo(const plan::PlanSummary& summary, size_t max_line_count) {
  const plan::Assessment& assessment = summary.assessment.value();
  if (assessment.journals.empty()) return "";
  std::map<std::vector<uint32_t>, SubtreeGroup> groups;
  for (const auto& [path, changes] : assessment.subtrees) {
    SubtreeGroup& group = groups[changes.ranks];
    group.start_seconds = changes.start_seconds;
    group.paths.push_back(escape_name(path) + (changes.is_partial ? " (in part)" : ""));
    for (const rules::IntactSubtree& intact : changes.intact_subtrees)
      group.intact_paths.push_back(escape_name(intact.path));
  }
  std::string text = groups.empty() ? "\nNo work to redo: the complete journals covered every directory.\n"
                                    : "\nRedo the work below these directories. Changes that were only "
                                      "in the journal may be lost:\n";
  for (auto& [ranks, group] : groups) {
    text += format_wrapped_list(format_group_heading(ranks, group), group.paths, {max_line_count});
    std::ranges::sort(group.intact_paths);
    if (!group.intact_paths.empty())
      text += format_wrapped_list("    except", group.intact_paths, {max_line_count});
  }
  if (!groups.empty()) {
    if (const uint64_t count =
            summary.finding_counts.at(audit::Finding::kSubtreeUncertain) - assessment.subtrees.size())
      text += complete_advised_commands(
          fmt::format("  `nsrebuild audit --code subtree-uncertain` lists {} more.\n", count));
  }
  for (const plan::DamagedJournal& journal : assessment.journals) text += format_nameless_files(journal);
  return text;
}

std::string format_lost_journal_ranges(const plan::PlanSummary& summary) {
  std::string text;
  for (const evidence::JournalReport& journal : summary.journals) text += format_lost_ranges(journal);
  return text;
}

Json make_journals_json(const plan::PlanSummary& summary) {
  Json journals = Json::array();
  for (const evidence::JournalReport& journal : summary.journals) {
    journals.push_back({{"rank", journal.rank},
                        {"kind", journal.is_purge_queue ? "purge_queue" : "journal"},
                        {"is_header_lost", journal.is_header_lost},
                        {"entry_count", journal.entry_count},
                        {"lost_ranges", journal.lost_ranges}});
    if (journal.is_purge_queue || !summary.assessment) continue;
    for (const plan::DamagedJournal& damaged : summary.assessment->journals) {
      if (damaged.rank != journal.rank) continue;
      journals.back().update({{"start_time", report::make_time_json(damaged.start_seconds)},
                              {"nameless_file_count", damaged.nameless_file_count},
                              {"first_write_time", report::make_time_json(damaged.first_write_seconds)},
                              {"last_write_time", report::make_time_json(damaged.last_write_seconds)}});
    }
  }
  return journals;
}

Json make_subtrees_json(const plan::Assessment& assessment) {
  Json subtrees = Json::array();
  for (const auto& [path, changes] : assessment.subtrees) {
    subtrees.push_back({{"path", escape_name(path)}});
    subtrees.back().update(report::make_lost_changes_json(changes));
  }
  return subtrees;
}

}  // namespace nsrebuild::cli
