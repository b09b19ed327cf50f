// What the attributes of a lost inode and its records show about the changes since the repair. No I/O.
#pragma once

#include "restore/lost_inode.h"

namespace nsrebuild::restore {

// Whether only root has access. The mode's group bits are an ACL's mask, so they cover its named entries.
bool is_root_only(const Attributes& attributes);
// Whether the ACLs differ in more than a chmod changes.
bool have_different_acls(const Attributes& left, const Attributes& right);

// Returns nullopt if somebody else has changed the inode. A record whose change a later loss of the journal
// has reverted becomes kSkipped in `lost`.
std::optional<LostInode::State> classify_attributes(LostInode& lost);

}  // namespace nsrebuild::restore
