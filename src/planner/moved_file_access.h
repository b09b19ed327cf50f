// Applies rules/moved_inode_access.h in place_inodes, and reads the ancestors and dentries for it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "planner/ancestry.h"
#include "planner/emitter.h"
#include "rules/moved_inode_access.h"
#include "rules/placement.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::planner {

// The stage must have kResolutionsDataset and the datasets of RowSource::kUpperRows as side inputs.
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

  // See rules::exposes_inode. With `includes_snapshots`, the directories' old_inodes count too.
  bool exposes_inode(bool includes_snapshots, InodeNumber source, InodeNumber target, uint32_t inode_uid,
                     bool may_share_number);

 private:
  // The result is valid until the next call.
  const cephfs::InodeStore& read_directory(InodeNumber directory);
  // Returns `directory` and its ancestors, whose rows must be loaded.
  rules::Ownerships collect_ownerships(InodeNumber directory, bool includes_snapshots);

  engine::TaskContext& context_;
  Emitter& emitter_;
  std::optional<Ancestry> ancestry_;                                        // Most tasks need none.
  absl::flat_hash_map<InodeNumber, rules::FindingNote> conditional_notes_;  // Of one batch.
  std::unique_ptr<engine::RecordTable<rules::Resolution>> resolutions_;
  absl::flat_hash_map<InodeNumber, cephfs::InodeStore> directories_;  // Those with access records.
};

}  // namespace nsrebuild::planner
