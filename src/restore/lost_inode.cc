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

bool LostInode::accepts_proposal(bool is_guess) const {
  if (change) return false;
  return state == kLocked || (!is_guess && (state == kGuessed || (state == kRestored && !current.has_acl())));
}

const Attributes* LostInode::find_known_attributes() const {
  if (change) return change->is_guess ? nullptr : &change->planned;
  if (state == kRestored) return &current;
  // Only root can change a locked inode, but the user who got one by a guess can change that.
  const bool was_guessed = planner_guess || std::ranges::any_of(records, &ChangeRecord::is_guess);
  return state == kExcluded && reason == Reason::kChanged && !was_guessed ? &current : nullptr;
}

}  // namespace nsrebuild::restore
