// Applies rules/moved_inode_access.h in place_inodes, and reads the ancestors and dentries for it.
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

  // See rules::restrict_moved_mode.
  void restrict_mode(const rules::Resolution& resolution, std::span<const rules::LinkDecision> decisions,
                     rules::Placement& placement);

  // See rules::restrict_snapshot_copies.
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
