// Reads the journals while the MDS daemons append to them, trim them and move subtrees between them.
#pragma once

#include "engine/stage.h"
#include "evidence/settings.h"

namespace nsrebuild::backup {

constexpr char kListJournalsStage[] = "list_journals";
constexpr char kScanJournalsStage[] = "scan_journals";

class JournalPasses {
 public:
  JournalPasses(engine::StageRunner& runner, const evidence::Settings& settings)
      : runner_(runner), settings_(settings) {}

  // Appends to evidence::kEvidenceDataset each earlier change that no dirfrag has when it returns. Throws
  // Error(kRefused) if a journal has unreadable entries.
  void read_journals();

 private:
  using ExpirePositions = std::map<std::string, uint64_t>;  // By format_expire_counter.

  ExpirePositions list_objects();
  // Returns whether a pass has missed entries that are still live, and throws if two have missed the same.
  bool check_lost_ranges(const ExpirePositions& positions);

  engine::StageRunner& runner_;
  const evidence::Settings& settings_;
  uint32_t listing_count_ = 0;
  uint32_t scan_count_ = 0;
};

}  // namespace nsrebuild::backup
