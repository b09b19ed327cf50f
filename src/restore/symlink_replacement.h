// Replaces the empty file that the repair has made of a symlink. No step replaces or removes a user's entry.
#pragma once

#include "restore/lost_inode.h"

namespace nsrebuild::restore {

std::string get_temporary_name(const LostInode& lost);
// Whether a replacement has begun, and has not ended.
bool has_temporary_name(const LostInode& lost, const store::MdsClient& client);
// Whether the name of `lost` is that of a symlink.
bool has_symlink_name(const LostInode& lost, const store::MdsClient& client);
// Begins or finishes the replacement. Returns why not, if a user has taken or removed the name.
std::optional<Reason> replace_with_symlink(const LostInode& lost, const Attributes& planned,
                                           const store::MdsClient& client);

}  // namespace nsrebuild::restore
