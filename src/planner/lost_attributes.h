// The consequences of an inode's lost attributes that depend on its ancestors.
#pragma once

#include <span>

#include "planner/emitter.h"

namespace nsrebuild::planner {

// In both functions, `chain` leads to the inode's parent, or to its previous one if it goes to lost+found.

// If `request` reports lost attributes, adds the likely owner and the loss of an inherited name encoding or
// fscrypt context. With --infer-owners, also emits the owner of a non-directory.
void add_lost_attribute_findings(AuditRequest& request, std::span<const Ancestor> chain, Emitter& emitter);

// Whether the inode, unless deleted, becomes accessible to root only while its ancestors do not.
bool starts_inaccessible_subtree(const rules::FindingGroup& findings, std::span<const Ancestor> chain);

// Whether the inode is not deleted, and may have lost data.
bool may_have_lost_data(const rules::FindingGroup& findings);

}  // namespace nsrebuild::planner
