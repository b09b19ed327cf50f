// Reads and extends a job's evidence about single inodes.
#pragma once

#include "engine/task.h"
#include "evidence/inode_evidence.h"

namespace nsrebuild::recovery {

void write_inherited_dentry(engine::TaskContext& context, cephfs::InodeNumber inode,
                            const evidence::InheritedDentry& record);

// `payload` is a record of evidence::kEvidenceDataset under the key of `evidence.inode`.
void add_payload(std::string_view payload, evidence::InodeEvidence& evidence);

evidence::InodeEvidence read_inode_evidence(engine::Table& table, cephfs::InodeNumber inode);

}  // namespace nsrebuild::recovery
