// The names that a backup has and the repaired tree lacks.
#pragma once

#include <vector>

#include "restore/change_log.h"
#include "restore/reason.h"

namespace nsrebuild::restore {

struct LostEntry {
  uint64_t inode = 0;      // In the backup, like `path`.
  uint32_t file_type = 0;  // The bits of S_IFMT.
  std::string path;
  size_t depth = 0;
  std::optional<ChangeRecord> change;  // It has an `entry`.
  bool is_logged = false;              // An earlier command has logged `change`.
  bool is_finished = false;            // An earlier command has applied it.
  bool has_failed = false;             // `change` stays pending for the next command.
  bool may_be_withdrawn = false;       // A user may have removed the link since an earlier command made it.
  Reason reason = Reason::kPossiblyDeleted;  // Without a change, or if that is skipped.
};

using LostEntries = std::vector<LostEntry>;  // By depth.

}  // namespace nsrebuild::restore
