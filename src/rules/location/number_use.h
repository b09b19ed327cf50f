// The rules for whether the objects with an inode number are those of an inode that an MDS has recorded.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Whether an MDS has allocated the number. Data objects alone do not show that a rank outside the job has
// existed: any client can create them.
bool is_allocated(const InodeEvidence& evidence, const Resolution& resolution, const Settings& settings);

// Whether no record of the metadata pool links a regular file in the directory that its backtrace names. The
// objects may then be those of another file with the same number, whose dentry is lost.
bool has_unconfirmed_backtrace(const InodeEvidence& evidence, const Resolution& resolution);

}  // namespace nsrebuild::rules
