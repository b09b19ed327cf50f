// Weighs the dentries that earlier jobs pass on against the evidence in the filesystem.
#pragma once

#include "merge/inode_evidence.h"

namespace nsrebuild::merge {

// Turns those of evidence.inherited_dentries that no later change has outdated into journal evidence. Call it
// once, after the inode's last record.
void adopt_inherited_dentries(InodeEvidence& evidence);

}  // namespace nsrebuild::merge
