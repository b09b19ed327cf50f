// The inodes whose attributes a job has reported as lost. Memory grows with their count, not with the
// namespace.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "evidence/inode_summary.h"
#include "restore/change_log.h"
#include "restore/reason.h"
#include "store/mds_client.h"

namespace nsrebuild::restore {

struct LostInode {
  enum State : uint8_t {
    kLocked,       // As the repair left it: root's.
    kGuessed,      // As --infer or --infer-owners left it.
    kRestored,     // As another source left it.
    kInterrupted,  // Its latest record is pending, and has taken effect in part or whole.
    kExcluded,     // No source may change it: see `reason`.
  };

  // From the job.
  uint64_t inode = 0;
  uint32_t file_type = 0;  // The bits of S_IFMT.
  std::string path;        // In the repaired tree, like `ancestors`.
  // The parent first, and the root last. Null if they are unknown.
  std::shared_ptr<const std::vector<uint64_t>> ancestors;
  std::optional<evidence::Ownership> hint;  // The planner's likely ownership.
  std::optional<evidence::Ownership> planner_guess;
  bool may_be_revoked = false;  // `planner_guess` is a replaced job's, so its successor may have removed it.
  bool is_link_promoted = false;
  std::optional<bool> had_one_name;  // In the repaired tree.

  // From the change log and the MDS.
  std::vector<ChangeRecord> records;
  State state = kLocked;
  store::InodeStatus status;
  Attributes current;
  std::string layout;       // A directory's own, as the MDS formats it.
  uint64_t file_count = 0;  // At or below it.

  // What this command does. `change` is pending until it is applied.
  std::optional<ChangeRecord> change;
  // The interrupted one, if `change` is another that follows it. Few inodes have one.
  std::shared_ptr<ChangeRecord> unfinished_change;
  uint64_t backup_size = 0;
  Reason reason = Reason::kNotListed;  // For kExcluded, and for kLocked without a change.

  void exclude(Reason cause) {
    state = kExcluded;
    reason = cause;
  }
  bool is_directory() const;
  bool is_in_lost_found() const;
  // Before Ceph 17, the repair cannot tell a symlink from an empty file.
  bool can_become_symlink() const;
  std::string get_name() const { return path.substr(path.rfind('/') + 1); }
  bool are_repair_defaults(const Attributes& attributes) const;
  // Whether a source that may be from after a repair has given it the repair's own values.
  bool is_listed_as_locked() const;
  // Returns the applied records, and those that this command applies.
  std::vector<const ChangeRecord*> list_effective_records() const;
  // Whether a source with or without guesses may propose attributes.
  bool accepts_proposal(bool is_guess) const;
  // Returns its attributes after this command, unless those are the repair's or may go back to a guess.
  const Attributes* find_known_attributes() const;
};

using LostInodes = std::map<uint64_t, LostInode>;

}  // namespace nsrebuild::restore
