// The names from lower layers that nearly every rule uses.
#pragma once

#include "audit/finding.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"

namespace nsrebuild::rules {

using audit::Finding;
using cephfs::InodeNumber;
using cephfs::SnapId;
using evidence::Claim;
using evidence::InodeEvidence;
using evidence::InodeSummary;
using evidence::Settings;
using evidence::SnapIds;
using evidence::SnapRange;
using evidence::Source;

}  // namespace nsrebuild::rules
