// Without its header, a journal may consist of entries that a reset has discarded. They apply, since each
// was acknowledged and a lost header does not show a reset, but they widen no access.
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

  // If such a journal replaces the stored owner, mode or ACL, keeps only the access that both copies grant,
  // and adds kAttributesUncertain.
  void restrict_access(const evidence::InodeEvidence& evidence, rules::Resolution& resolution);

 private:
  bool may_have_discarded_entries(cephfs::Rank rank);

  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::optional<std::set<uint64_t>> headerless_ranks_;  // Read on first use.
};

}  // namespace nsrebuild::planner
