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
  ReplayChecker(engine::TaskContext& context, int64_t metadata_pool)
      : context_(context), metadata_pool_(metadata_pool) {}

  void check_inode_in_use(InodeNumber inode);
  // Tests whether a dirfrag has a later change than the journal of its authority.
  void check_dirfrags(const evidence::InodeEvidence& evidence);
  // Reads the last writers of such dirfrags. Call it before each checkpoint.
  void check_writers();

 private:
  struct LaterDirfrag {
    cephfs::Rank rank = 0;
    cephfs::DirfragId dirfrag;
  };

  bool has_later_change(const evidence::FragmentSummary::Fnode& stored,
                        const evidence::FragmentSummary::Fnode& journaled);
  void load_coverage();

  engine::TaskContext& context_;
  int64_t metadata_pool_;
  // By subtree root, the rank whose journal ends with it.
  std::optional<std::map<cephfs::DirfragId, cephfs::Rank>> subtree_ranks_;
  uint32_t last_event_seconds_ = 0;                    // Of all journals. Set with subtree_ranks_.
  std::vector<LaterDirfrag> later_dirfrags_;           // Those whose writer is not read yet.
  std::map<cephfs::Rank, cephfs::InodeTable> tables_;  // Those that have been read.
};

// Returns the highest inode in use that the table of `rank` lists as free after replay, or 0.
InodeNumber get_free_inode_in_use(const engine::StageResult& resolved, cephfs::Rank rank);

// Whether an MDS has stored a later change than the journal of `rank` has. The journal then lacks its end.
bool is_older_journal_copy(const engine::StageResult& resolved, cephfs::Rank rank);

// Returns the ranks whose journals an MDS would not replay, or which are older than their dirfrags. Sets
// StageParameters::journal_start_seconds.
std::vector<uint32_t> list_unreplayable_ranks(engine::DatasetReader& reader,
                                              const engine::StageResult& resolved,
                                              StageParameters& parameters);

}  // namespace nsrebuild::planner
