// The location rule: which claim of one inode wins.
#pragma once

#include "merge/inode_evidence.h"
#include "merge/resolution.h"
#include "merge/settings.h"

namespace nsrebuild::merge {

// Whether an ordinary inode may be linked at the parent and name of `claim`.
bool is_valid_location(const Claim& claim);

// Sets claims, location, rule and max_version.
void resolve_location(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

}  // namespace nsrebuild::merge
