// Applies rules/discarded_updates.h to the inodes whose journal has lost its header.
#pragma once

#include <map>
#include <optional>

#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"
#include "scan/journal_diagnosis.h"

namespace nsrebuild::planner {

// The stage must have scan::kJournalDiagnosesDataset as a side input.
class DiscardedUpdateRestrictor {
 public:
  DiscardedUpdateRestrictor(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void restrict_access(const evidence::InodeEvidence& evidence, rules::Resolution& resolution);

  bool may_have_discarded_entries(cephfs::Rank rank);
  // Whether a reset has discarded entries of any journal, however long ago.
  bool has_reset_leftovers();

 private:
  const std::map<uint64_t, scan::JournalDiagnosis>& get_diagnoses();

  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::optional<std::map<uint64_t, scan::JournalDiagnosis>> diagnoses_;  // By rank. Read on first use.
};

}  // namespace nsrebuild::planner
