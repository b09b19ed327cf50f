#include "cli/loss_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/units.h"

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

}  // namespace

std::string format_losses(const plan::PlanSummary& summary) {
  std::string text;
  for (const LossDescription& description : kDescriptions) {
    if (!summary.losses.contains(description.kind)) continue;
    const auto& [total, directories] = summary.losses.at(description.kind);
    text +=
        fmt::format("\n{}{} {}{}:\n", description.bound, total.count,
                    total.count == 1 ? description.singular : description.plural, format_byte_suffix(total));
    uint64_t remaining_count = total.count;
    for (const auto& [path, amount] :
         std::span(directories).first(std::min(directories.size(), kMaxPrintedDirectoryCount))) {
      text += fmt::format("  {:>10}  in {}{}\n", amount.count, escape_name(path), format_byte_suffix(amount));
      remaining_count -= amount.count;
    }
    if (remaining_count > 0) text += fmt::format("  {:>10}  elsewhere\n", remaining_count);
  }
  if (summary.finding_counts.contains(audit::Finding::kJournalDamaged)) text += kLostJournalNote;
  return text;
}

Json make_losses_json(const plan::PlanSummary& summary) {
  Json document;
  if (summary.format_version == 1) return document;
  for (const LossDescription& description : kDescriptions) {
    if (summary.format_version < description.first_format_version) continue;
    const auto found = summary.losses.find(description.kind);
    const plan::LossSummary loss = found != summary.losses.end() ? found->second : plan::LossSummary{};
    Json directories = Json::array();
    for (const auto& [path, amount] : loss.directories) {
      directories.push_back({{"path", escape_name(path)}, {"count", amount.count}, {"bytes", amount.bytes}});
    }
    document[description.json_key] = {
        {"count", loss.total.count}, {"bytes", loss.total.bytes}, {"directories", std::move(directories)}};
  }
  return document;
}

}  // namespace nsrebuild::cli
