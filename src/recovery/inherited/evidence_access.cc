#include "recovery/inherited/evidence_access.h"

#include "evidence/plain_file.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

void write_inherited_dentry(engine::TaskContext& context, InodeNumber inode, const InheritedDentry& record) {
  scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
  writer.write_record(inode, record);
  if (!cephfs::is_stray_directory(record.parent))
    writer.write_record(record.parent, evidence::ParentReference{});
}

void add_payload(std::string_view payload, evidence::InodeEvidence& evidence) {
  evidence::expand_payload(evidence.inode, payload,
                           [&](evidence::Evidence&& record) { evidence.add_record(std::move(record)); });
}

evidence::InodeEvidence read_inode_evidence(engine::Table& table, InodeNumber inode) {
  evidence::InodeEvidence evidence;
  evidence.reset(inode);
  const uint64_t key = evidence::get_inode_key(inode);
  table.lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) { add_payload(payload, evidence); });
  return evidence;
}

}  // namespace nsrebuild::recovery
