// Recognizes a journal of another filesystem, which `cephfs-journal-tool journal import` accepts. Its inode
// numbers are those of unrelated inodes here, so replay would give their data to its owners.
#pragma once

#include <set>
#include <tuple>

#include "engine/stage.h"
#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "planner/detached_pool_refusal.h"

namespace nsrebuild::planner {

// For resolve_inodes. It reports through the stage's maxima.
class ForeignJournalCheck {
 public:
  enum class Sign : uint8_t { kOwnPool, kOtherPool, kOtherInode, kDetachedPool, kUnrelatedInode, kSameInode };
  static constexpr int64_t kNoPool = -1;  // Only kDetachedPool is reported per pool.

  ForeignJournalCheck(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  void check_inode(const evidence::InodeEvidence& evidence);

 private:
  void report_sign(cephfs::Rank rank, Sign sign, int64_t pool = kNoPool);

  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::set<std::tuple<cephfs::Rank, Sign, int64_t>> reported_signs_;
};

// Throws Error(kRefused) if a journal's layouts name only other pools than the data pools, and one of its
// inodes has another btime than the stored one, or data in a data pool. A removed pool or a changed btime
// explains only one of these. Without layouts, it takes another btime and a name that no rename explains.
// One inode with its stored btime outweighs all of these.
// A detached pool counts as a data pool unless `pool_owners` gives it to another existing filesystem.
void require_no_foreign_journal(const engine::StageResult& resolved, const evidence::Settings& settings,
                                const PoolOwners& pool_owners);

}  // namespace nsrebuild::planner
