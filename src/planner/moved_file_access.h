// A file follows its backtrace even if that may be a snapshot's, or another file's (see
// planner/shared_numbers.h). A directory follows its descendants' backtraces even if its own backtrace
// confirms its dentry. Neither such a move nor a larger size may let further users read any data. Nor
// may the snapshot copy of the dentry that it leaves, since the move may have preceded that snapshot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "planner/ancestry.h"
#include "planner/emitter.h"
#include "rules/placement.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::planner {

// The stage must have kDirectoryRowsDataset as a side input.
class MovedInodeRestrictor {
 public:
  MovedInodeRestrictor(engine::TaskContext& context, Emitter& emitter)
      : context_(context), emitter_(emitter) {}

  // Removes a decision for which is_conditional_note() holds, and keeps its note for restrict_mode().
  void extract_conditional_note(InodeNumber inode, std::vector<rules::LinkDecision>& decisions);

  // Clears the group and other bits of such an inode if its new directory is reachable for users who could
  // not reach its dentry, or if it may have grown into another file's data. Adds its former mode to the
  // finding in `placement`.
  void restrict_mode(const rules::Resolution& resolution, std::span<const rules::LinkDecision> decisions,
                     rules::Placement& placement);

  // Likewise for the copies of a former primary dentry in `views`, if further users can reach its directory
  // than the inode's present one. Adds the mode to their finding. Returns false if that needs an old_inode
  // and `placement` does not write the primary dentry. `views` is then invalid.
  bool restrict_snapshot_copies(const rules::Resolution& resolution, rules::Placement& placement,
                                rules::SnapshotViews& views);

 private:
  bool exposes_inode(InodeNumber source, InodeNumber target, uint32_t inode_uid, bool may_share_number);

  engine::TaskContext& context_;
  Emitter& emitter_;
  std::optional<Ancestry> ancestry_;                                        // Most tasks need none.
  absl::flat_hash_map<InodeNumber, rules::FindingNote> conditional_notes_;  // Of one batch.
};

}  // namespace nsrebuild::planner
