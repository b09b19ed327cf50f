// Compares the inodes with the inode tables and the journals that an MDS would replay.
#pragma once

#include "cephfs/inode_table.h"
#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// For resolve_inodes. It reports through the stage's maxima.
class ReplayChecker {
 public:
  explicit ReplayChecker(engine::TaskContext& context) : context_(context) {}

  void check_inode_in_use(InodeNumber inode);
  // Tests whether a dirfrag has a later change than the journal of its authority.
  void check_dirfrags(const evidence::InodeEvidence& evidence);

 private:
  // Returns the rank whose journal ends with a subtree at `root`.
  std::optional<cephfs::Rank> find_subtree_rank(cephfs::DirfragId root);

  engine::TaskContext& context_;
  std::optional<std::map<cephfs::DirfragId, cephfs::Rank>> subtree_ranks_;
  std::map<cephfs::Rank, cephfs::InodeTable> tables_;  // Those that have been read.
};

// Returns the highest inode in use that the table of `rank` lists as free after replay, or 0.
InodeNumber get_free_inode_in_use(const engine::StageResult& resolved, cephfs::Rank rank);

// Returns the ranks whose journals an MDS would not replay, or which are older than their dirfrags. Sets
// StageParameters::journal_start_seconds.
std::vector<uint32_t> list_unreplayable_ranks(engine::DatasetReader& reader,
                                              const engine::StageResult& resolved,
                                              StageParameters& parameters);

}  // namespace nsrebuild::planner
