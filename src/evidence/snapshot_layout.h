// The layout that snapshots record for a file. Only an empty file can change its layout.
#pragma once

#include "evidence/inode_evidence.h"

namespace nsrebuild::evidence {

// Returns the layout of a primary snapshot dentry as a CloneBacktrace without a parent or a name. Returns
// nullopt for a default layout, which the file's objects imply.
std::optional<CloneBacktrace> make_snapshot_layout_record(SnapId last, const cephfs::Dentry& dentry);

// Returns the newest layout in a snapshot dentry or on a clone.
std::optional<cephfs::FileLayout> find_snapshot_layout(const InodeEvidence& evidence);

}  // namespace nsrebuild::evidence
