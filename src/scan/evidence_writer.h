// Appends evidence records to a task's output, or to a batch of the object class.
#pragma once

#include <string>
#include <variant>

#include "engine/task.h"
#include "merge/evidence.h"

namespace nsrebuild::scan {

// The index of `Record` in merge::Evidence, which is also the first byte of its payload.
template <class Record, size_t Index = 0>
constexpr char get_evidence_tag() {
  if constexpr (std::is_same_v<Record, std::variant_alternative_t<Index, merge::Evidence>>) {
    return Index;
  } else {
    return get_evidence_tag<Record, Index + 1>();
  }
}

class EvidenceWriter {
 public:
  explicit EvidenceWriter(engine::Output& output) : output_(output) {}

  // Appends the bytes of serialize(merge::Evidence{record}) without copying `record` into a variant.
  template <class Record>
  void write_record(cephfs::InodeNumber inode, const Record& record) {
    payload_.assign(1, get_evidence_tag<Record>());
    append_serialized(payload_, record);
    write_payload(inode, payload_);
  }

  void write_payload(cephfs::InodeNumber inode, std::string_view payload) {
    output_.append_payload(merge::get_inode_key(inode), payload);
  }

 private:
  engine::Output& output_;
  std::string payload_;
};

}  // namespace nsrebuild::scan
