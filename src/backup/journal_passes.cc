#include "backup/journal_passes.h"

#include <fmt/format.h>

#include "backup/tasks.h"
#include "evidence/system_evidence.h"
#include "scan/diverged_journal.h"
#include "scan/journal_diagnosis.h"
#include "scan/scan.h"
#include "scan/system_scan.h"

namespace nsrebuild::backup {
namespace {

// Busy ranks trim during every pass. An entry escapes a pass only if it is also exported during that one.
constexpr uint32_t kMaxPassCount = 3;

}  // namespace

JournalPasses::ExpirePositions JournalPasses::list_objects() {
  engine::StageSpec stage = make_repeated_stage(kListJournalsStage, listing_count_++);
  stage.parameters = serialize(settings_.metadata_pool);
  for (const uint32_t rank : settings_.ranks)
    stage.tasks.push_back({.range = {rank, rank}, .description = fmt::format("journal of rank {}", rank)});
  return runner_.run_stage(stage).counters;
}

// Trimming loses only expired entries, and an append in progress only those that the next pass has.
bool JournalPasses::check_lost_ranges(const ExpirePositions& positions) {
  std::map<uint32_t, std::vector<std::pair<uint64_t, uint64_t>>> live_ranges;
  for (auto cursor = runner_.open_cursor(evidence::kSystemEvidenceDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const evidence::SystemEvidence record = cursor->get_record();
    const auto* report = std::get_if<evidence::JournalReport>(&record);
    if (report == nullptr || report->is_purge_queue) continue;
    for (auto [begin, end] : report->lost_ranges) {
      begin = std::max(begin, positions.at(format_expire_counter(report->rank)));
      if (begin >= end) continue;
      for (const auto& [other_begin, other_end] : live_ranges[report->rank]) {
        if (begin < other_end && other_begin < end)
          refuse_damaged_journal(report->rank, fmt::format("offset {:#x}", std::max(begin, other_begin)));
      }
      live_ranges[report->rank].emplace_back(begin, end);
    }
  }
  return !live_ranges.empty();
}

void JournalPasses::read_journals() {
  ExpirePositions positions = list_objects();
  for (uint32_t index = 0; index < kMaxPassCount; ++index) {
    engine::StageSpec stage = make_repeated_stage(kScanJournalsStage, scan_count_++);
    stage.parameters = serialize(settings_);
    stage.side_inputs = {scan::kSystemObjectsDataset, scan::kDivergedEntriesDataset,
                         scan::kRevertedJournalsDataset};
    stage.tasks = scan::make_system_tasks(settings_, {}, {});
    runner_.run_stage(stage);
    const ExpirePositions earlier_positions = std::exchange(positions, list_objects());
    const bool is_trimmed = earlier_positions != positions;
    // A rank trims an exported subtree's changes without storing them, since the importer's journal has them.
    if (!check_lost_ranges(positions) && !(is_trimmed && settings_.ranks.size() > 1)) return;
  }
}

}  // namespace nsrebuild::backup
