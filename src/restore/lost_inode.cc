#include "restore/lost_inode.h"

#include <sys/stat.h>

namespace nsrebuild::restore {

bool LostInode::is_directory() const { return S_ISDIR(file_type); }

bool LostInode::is_in_lost_found() const {
  return path.starts_with("/lost+found/") || path.starts_with("/lost+found.");
}

bool LostInode::can_become_symlink() const {
  return S_ISREG(file_type) && status.size == 0 && status.link_count == 1 && ancestors != nullptr;
}

bool LostInode::are_repair_defaults(const Attributes& attributes) const {
  const uint32_t permissions = is_directory()       ? S_IRWXU
                               : S_ISLNK(file_type) ? ACCESSPERMS
                                                    : S_IRUSR | S_IWUSR;
  // cephfs-data-scan sets no btime, and the repair keeps its modes.
  const uint32_t injected_permissions = is_directory() ? 0755 : 0500;
  return attributes.has_same_access({0, 0, permissions}) ||
         (status.btime_ns == 0 && attributes.has_same_access({0, 0, injected_permissions}));
}

bool LostInode::is_listed_as_locked() const {
  return state != kExcluded && are_repair_defaults(change ? change->planned : current) &&
         std::ranges::any_of(list_effective_records(), [](const ChangeRecord* record) {
           return record->get_precedence().kind == Precedence::kListing ||
                  record->detail == kPossiblyLockedDetail;
         });
}

std::vector<const ChangeRecord*> LostInode::list_effective_records() const {
  std::vector<const ChangeRecord*> effective;
  for (const ChangeRecord& record : records) {
    if (record.outcome == ChangeRecord::kApplied) effective.push_back(&record);
  }
  if (unfinished_change) effective.push_back(unfinished_change.get());
  if (change) effective.push_back(&*change);
  return effective;
}

bool LostInode::accepts_proposal(bool is_guess) const {
  if (is_guess) return state == kLocked && !change;
  // The symlink that replaces it is another inode.
  const bool is_replaced = state == kInterrupted && !records.back().planned.symlink_target.empty();
  return state != kExcluded && status.link_count > 0 && !is_replaced;
}

const Attributes* LostInode::find_known_attributes() const {
  if (is_listed_as_locked()) return nullptr;
  if (change) return change->is_guess ? nullptr : &change->planned;
  if (state == kRestored) return &current;
  // Only root can change a locked inode, but the user who got one by a guess can change that.
  const bool was_guessed = planner_guess || std::ranges::any_of(records, &ChangeRecord::is_guess);
  return state == kExcluded && reason == Reason::kChanged && !was_guessed ? &current : nullptr;
}

}  // namespace nsrebuild::restore
