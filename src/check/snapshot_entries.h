// Checks what the plan's bytes add to each snapshot and remove from it:
//   1. An entry that no surviving dentry records is accessible to root only.
//   2. An entry of a stored dentry stays, unless a surviving record shows that the snapshot never had it.
#pragma once

#include "check/facts.h"

namespace nsrebuild::check {

struct EntryViolation {
  enum Kind : uint8_t {
    kRestricted,  // These two break 1, and have a Correction.
    kWithdrawn,
    kLost,  // It breaks 2, unless a finding names the snapshot.
  };
  Kind kind = kLost;
  InodeNumber parent = 0;
  std::string name;
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  NSREBUILD_FIELDS(kind, parent, name, inode, file_type)
};
// Key: the snapshot id.
constexpr Dataset<EntryViolation> kEntryViolationsDataset{"check_entry_violations"};

struct SnapshotCheckOptions {
  std::string_view snapshots_dataset;  // Its keys are the ids of the snapshots that exist.
  SnapId max_first = 0;                // A higher `first` is damaged, and so dates nothing.
  bool are_journals_complete = false;
  std::vector<InodeNumber> renumbering_masks;  // An inode's new number is its stored one XOR one of these.
};

// Reads kDentryFactsDataset in the task's range. Writes kEntryViolationsDataset and kCorrectionsDataset.
void check_snapshot_entries(engine::TaskContext& context, const SnapshotCheckOptions& options);

}  // namespace nsrebuild::check
