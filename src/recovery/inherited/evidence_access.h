// Reads and extends a job's evidence about single inodes.
#pragma once

#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/plain_file.h"
#include "recovery/inherited/earlier_plan.h"

namespace nsrebuild::recovery {

void write_inherited_dentry(engine::TaskContext& context, cephfs::InodeNumber inode,
                            const evidence::InheritedDentry& record);

// `payload` is a record of evidence::kEvidenceDataset under the key of `evidence.inode`.
void add_payload(std::string_view payload, evidence::InodeEvidence& evidence);

evidence::InodeEvidence read_inode_evidence(engine::Table& table, cephfs::InodeNumber inode);

// Whether `plan` has a readable evidence record of `inode` for which `is_match` holds.
template <class Record>
bool has_evidence(EarlierPlan& plan, cephfs::InodeNumber inode,
                  const std::function<bool(const Record&)>& is_match) {
  const uint64_t key = evidence::get_inode_key(inode);
  bool is_found = false;
  plan.read_payloads(evidence::kEvidenceDataset, {key, key}, [&](std::string_view payload) {
    evidence::expand_payload(inode, payload, [&](evidence::Evidence&& evidence) {
      const auto* record = std::get_if<Record>(&evidence);
      is_found |= record != nullptr && is_match(*record);
    });
  });
  return is_found;
}

}  // namespace nsrebuild::recovery
