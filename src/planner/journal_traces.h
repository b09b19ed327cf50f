// Collects what the inodes tell about the subtrees and the time span of a damaged journal.
#pragma once

#include "engine/stage.h"
#include "evidence/settings.h"
#include "plan/plan.h"
#include "rules/resolution.h"

namespace nsrebuild::planner {

// Key: a directory that is pinned to a rank with an incomplete journal. That rank.
constexpr Dataset<cephfs::Rank> kExportPinsDataset{"export_pins"};

class JournalTraceRecorder {
 public:
  JournalTraceRecorder(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void record_resolution(const rules::Resolution& resolution);

 private:
  engine::TaskContext& context_;
  const evidence::Settings& settings_;
};

// Returns each rank that has kJournalDamaged, ascending, without nameless_file_count. `resolved` is the
// result of the stage that has run the recorders.
std::vector<plan::DamagedJournal> date_damaged_journals(engine::DatasetReader& reader,
                                                        const engine::StageResult& resolved,
                                                        const std::vector<evidence::JournalReport>& reports);

}  // namespace nsrebuild::planner
