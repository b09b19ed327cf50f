// Reads what only the choice of a file's truncate_seq needs. See rules/files/file_data.h.
#pragma once

#include <optional>
#include <set>

#include "engine/task.h"
#include "evidence/inode_evidence.h"

namespace nsrebuild::planner {

// The stage must have rules::kErasureCodedPoolsDataset as a side input.
class SequenceReader {
 public:
  explicit SequenceReader(engine::TaskContext& context) : context_(context) {}

  bool is_erasure_coded(int64_t pool);
  // Sets is_erasure_coded and whiteout_sequence, for a file with data.
  void complete_evidence(evidence::InodeEvidence& evidence);

 private:
  engine::TaskContext& context_;
  std::optional<std::set<uint64_t>> erasure_coded_pools_;  // Read on first use.
};

}  // namespace nsrebuild::planner
