// A file follows its backtrace even if that may be a snapshot's, or another file's (see
// planner/shared_numbers.h). That move must not let further users read it.
#pragma once

#include <optional>
#include <span>

#include "planner/ancestry.h"
#include "planner/emitter.h"
#include "rules/placement.h"

namespace nsrebuild::planner {

// The stage must have plan::kDirectoryRowsDataset as a side input.
class MovedFileRestrictor {
 public:
  MovedFileRestrictor(engine::TaskContext& context, Emitter& emitter)
      : context_(context), emitter_(emitter) {}

  // Clears the group and other bits of such a file if its new directory is reachable for users who could not
  // reach its dentry, and adds its former mode to the finding in `placement`.
  void restrict_mode(const rules::Resolution& resolution, std::span<const rules::LinkDecision> decisions,
                     rules::Placement& placement);

 private:
  bool exposes_file(InodeNumber source, InodeNumber target, uint32_t file_uid, bool may_share_number);

  engine::TaskContext& context_;
  Emitter& emitter_;
  std::optional<Ancestry> ancestry_;  // Most tasks need none.
};

}  // namespace nsrebuild::planner
