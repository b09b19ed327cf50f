// The steps of restore-attributes: inspect the lost inodes, ask the sources, and apply their proposals.
#pragma once

#include "restore/attribute_source.h"

namespace nsrebuild::restore {

// Each batch waits for two writes of the log and one flush of the MDS journals.
constexpr size_t kBatchSize = 4096;

// Reads each inode's records and its state in the filesystem. An interrupted change is planned again.
void inspect_inodes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds);
// Sets `change` or `reason` of each inode that accepts a proposal of `source`. It changes nothing.
void plan_changes(LostInodes& inodes, const AttributeSource& source, const ParallelMds& mds);
// Logs and applies each `change`, and sets its outcome. An inode whose change is skipped becomes kExcluded.
void apply_changes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds);

}  // namespace nsrebuild::restore
