#include "cli/loss_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/units.h"
#include "cli/wrapped_list.h"

namespace nsrebuild::cli {
namespace {

using Json = nlohmann::ordered_json;
using plan::LossKind;

constexpr size_t kMaxPrintedDirectoryCount = 5;

constexpr std::string_view kLostJournalNote =
    "\nMost changes that only lost journal entries had leave no trace, so they have no finding:\n"
    "  More entries may be missing than any count shows, and some that it shows may have been deleted.\n"
    "  A file that a rename replaced may be back in its older version. The newer version is then at its\n"
    "  temporary name, or in lost+found/no-backtrace.\n";

struct LossDescription {
  LossKind kind;
  const char* json_key;
  std::string_view singular;
  std::string_view plural;
  std::string_view bound;  // Precedes the count, if that is a bound.
  uint32_t first_format_version = 2;
};

constexpr auto kDescriptions = std::to_array<LossDescription>({
    {LossKind::kLostData, "lost_data", "file has lost data", "files have lost data"},
    {LossKind::kUncertainData, "uncertain_data", "file may have lost data", "files may have lost data", "",
     3},
    {LossKind::kInaccessible, "inaccessible", "file becomes inaccessible to its owner",
     "files become inaccessible to their owners"},
    {LossKind::kMissing, "missing", "entry is missing without a trace", "entries are missing without a trace",
     "At least "},
    {LossKind::kUncertainEntries, "uncertain_entries", "counted entry was moved or deleted, or is missing",
     "counted entries were moved or deleted, or are missing", "", 3},
    {LossKind::kUncounted, "uncounted_directories",
     "directory has lost its entry count too, so more may be missing",
     "directories have lost their entry counts too, so more may be missing"},
});

std::string format_byte_suffix(const plan::LossAmount& amount) {
  return amount.bytes == 0 ? "" : fmt::format(" ({})", format_bytes(amount.bytes));
}

std::string format_total(LossKind kind, const plan::LossAmount& total) {
  const LossDescription& description = *std::ranges::find(kDescriptions, kind, &LossDescription::kind);
  return fmt::format("{}{} {}{}", description.bound, total.count,
                     total.count == 1 ? description.singular : description.plural, format_byte_suffix(total));
}

std::string format_directory_rows(const plan::LossSummary& loss) {
  std::string text;
  uint64_t remaining_count = loss.total.count;
  for (const auto& [path, amount] :
       std::span(loss.directories).first(std::min(loss.directories.size(), kMaxPrintedDirectoryCount))) {
    text += fmt::format("  {:>10}  in {}{}\n", amount.count, escape_name(path), format_byte_suffix(amount));
    remaining_count -= amount.count;
  }
  return remaining_count == 0 ? text : text + fmt::format("  {:>10}  elsewhere\n", remaining_count);
}

Json make_loss_json(const plan::PlanSummary& summary, LossKind kind) {
  const auto found = summary.losses.find(kind);
  const plan::LossSummary loss = found != summary.losses.end() ? found->second : plan::LossSummary{};
  Json directories = Json::array();
  for (const auto& [path, amount] : loss.directories)
    directories.push_back({{"path", escape_name(path)}, {"count", amount.count}, {"bytes", amount.bytes}});
  return {{"count", loss.total.count}, {"bytes", loss.total.bytes}, {"directories", std::move(directories)}};
}

}  // namespace

std::string format_blocked_directories(const plan::PlanSummary& summary) {
  if (!summary.losses.contains(LossKind::kInaccessible)) return "";
  const plan::LossSummary& inaccessible = summary.losses.at(LossKind::kInaccessible);
  const std::string total = format_total(LossKind::kInaccessible, inaccessible.total);
  if (!summary.assessment) return total + ":\n" + format_directory_rows(inaccessible);
  const auto blocked = summary.losses.find(LossKind::kBlocked);
  if (blocked == summary.losses.end()) return total + ". They are in lost+found.\n";
  std::string text =
      total + ". To unlock them, set the owners and modes:\n" + format_directory_rows(blocked->second);
  if (const uint64_t count = inaccessible.total.count - blocked->second.total.count)
    text += fmt::format("  {:>10}  in lost+found\n", count);
  return text;
}

std::string format_losses(const plan::PlanSummary& summary) {
  std::string text;
  for (const LossKind kind :
       {LossKind::kLostData, LossKind::kUncertainData, LossKind::kMissing, LossKind::kUncertainEntries}) {
    if (!summary.losses.contains(kind)) continue;
    const auto& [total, directories] = summary.losses.at(kind);
    // The journals' own losses are usually many more, and have no count.
    const bool omits_journals =
        kind == LossKind::kMissing && summary.finding_counts.contains(audit::Finding::kJournalDamaged);
    std::vector<std::string> paths;
    paths.reserve(directories.size());
    for (const plan::DirectoryLoss& directory : directories) paths.push_back(escape_name(directory.path));
    text += format_wrapped_list(
        format_total(kind, total) + (omits_journals ? ", besides the work to redo, in" : ", in"), paths,
        {.line_count = 2});
  }
  return text.empty() ? "" : "\n" + text;
}

std::string format_loss_details(const plan::PlanSummary& summary) {
  std::string text;
  for (const LossDescription& description : kDescriptions) {
    if (!summary.losses.contains(description.kind)) continue;
    const plan::LossSummary& loss = summary.losses.at(description.kind);
    text += fmt::format("\n{}:\n{}", format_total(description.kind, loss.total), format_directory_rows(loss));
  }
  if (summary.finding_counts.contains(audit::Finding::kJournalDamaged)) text += kLostJournalNote;
  return text;
}

Json make_losses_json(const plan::PlanSummary& summary) {
  Json document;
  if (summary.format_version == 1) return document;
  for (const LossDescription& description : kDescriptions) {
    if (summary.format_version >= description.first_format_version)
      document[description.json_key] = make_loss_json(summary, description.kind);
  }
  if (summary.assessment) document["blocked"] = make_loss_json(summary, LossKind::kBlocked);
  return document;
}

}  // namespace nsrebuild::cli
