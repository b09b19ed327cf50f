// The location rule: which claim of one inode wins.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

inline bool have_same_location(const Claim& left, const Claim& right) {
  return left.parent == right.parent && left.name == right.name;
}

// Whether an ordinary inode may be linked at the parent and name of `claim`.
bool is_valid_location(const Claim& claim);

// Sets claims, location, rename_stamp, rule and max_version.
void resolve_location(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

}  // namespace nsrebuild::rules
