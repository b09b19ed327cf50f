// Recognizes a journal of another filesystem, which `cephfs-journal-tool journal import` accepts. Its inode
// numbers are those of unrelated inodes here, so replay would give their data to its owners.
#pragma once

#include <set>

#include "engine/stage.h"
#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"

namespace nsrebuild::planner {

// For resolve_inodes. It reports through the stage's maxima.
class ForeignJournalCheck {
 public:
  enum class Sign : uint8_t { kOwnPool, kOtherPool, kOtherBirthTime };

  ForeignJournalCheck(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void check_inode(const evidence::InodeEvidence& evidence);

 private:
  void report_sign(cephfs::Rank rank, Sign sign);

  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::set<std::pair<cephfs::Rank, Sign>> reported_signs_;
};

// Throws Error(kRefused) if a journal's layouts name only other pools than the data pools, and one of its
// inodes has another btime than the stored one. A removed pool or a changed btime explains only one of these.
void require_no_foreign_journal(const engine::StageResult& resolved, const evidence::Settings& settings);

}  // namespace nsrebuild::planner
