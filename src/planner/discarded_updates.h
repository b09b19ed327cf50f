// Applies rules/discarded_updates.h to the inodes whose journal has lost its header.
#pragma once

#include <optional>
#include <set>

#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::planner {

// The stage must have scan::kJournalDiagnosesDataset as a side input.
class DiscardedUpdateRestrictor {
 public:
  DiscardedUpdateRestrictor(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void restrict_access(const evidence::InodeEvidence& evidence, rules::Resolution& resolution);

  bool may_have_discarded_entries(cephfs::Rank rank);

 private:
  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::optional<std::set<uint64_t>> headerless_ranks_;  // Read on first use.
};

}  // namespace nsrebuild::planner
