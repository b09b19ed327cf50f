// Appends evidence records to a task's output, or to a batch of the object class.
#pragma once

#include <string_view>

#include "engine/task.h"
#include "evidence/records.h"

namespace nsrebuild::scan {

class EvidenceWriter {
 public:
  explicit EvidenceWriter(engine::Output& output) : output_(output) {}

  // Appends the bytes of serialize(evidence::Evidence{record}) without copying `record` into a variant.
  template <class Record>
  void write_record(cephfs::InodeNumber inode, const Record& record) {
    output_.append_record(evidence::get_inode_key(inode), evidence::get_evidence_tag<Record>(), record);
  }

  void write_payload(cephfs::InodeNumber inode, std::string_view payload) {
    output_.append_payload(evidence::get_inode_key(inode), payload);
  }

 private:
  engine::Output& output_;
};

}  // namespace nsrebuild::scan
