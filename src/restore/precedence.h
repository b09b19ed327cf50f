// Combines the sources' proposals for one inode, in whichever order and commands they come. No I/O.
#pragma once

#include "restore/attribute_source.h"

namespace nsrebuild::restore {

// Removes what no source may restore to an inode of `file_type`.
void sanitize_attributes(uint32_t file_type, Proposal& proposal);

// Sets or extends `lost.change`, unless `proposal` adds nothing. The source with the highest precedence sets
// the owner, group, mode and ACLs, and a backup adds what a listing lacks. `lost` must accept the proposal.
void merge_proposal(LostInode& lost, Proposal proposal, bool is_guess);

}  // namespace nsrebuild::restore
