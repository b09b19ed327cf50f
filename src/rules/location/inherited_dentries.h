// Weighs the dentries that earlier jobs pass on against the evidence in the filesystem.
#pragma once

#include "evidence/inode_evidence.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

void restrict_to_root(std::string& encoded_dentry);

// Turns those of evidence.inherited_dentries that no later change has outdated into journal evidence. Call it
// once, after the inode's last record. A kUnlinkedByMount without an encoded_dentry stands for a corrupt
// orphan.
void adopt_inherited_dentries(InodeEvidence& evidence);

}  // namespace nsrebuild::rules
