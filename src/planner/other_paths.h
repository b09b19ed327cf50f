// An audit record can name paths outside its directory: the location that its inode leaves, and the inode's
// hard links. Lookups of those directories' ancestors would be remote reads of random blocks. So trace_paths
// traces each such path under the key of its own parent, and sum_statistics joins it with the record.
#pragma once

#include "engine/groups.h"
#include "planner/emitter.h"

namespace nsrebuild::planner {

// Returns the former location, if there is one, and then the hard links.
std::vector<OtherPathRequest> list_other_paths(const AuditRequest& request);

// The ancestors of request.parent must be loaded.
void trace_other_path(const OtherPathRequest& request, const Ancestry& ancestry, Emitter& emitter);

// Completes the IncompleteAuditRecords of a task's range.
class OtherPathJoiner {
 public:
  OtherPathJoiner(engine::TaskContext& context, Emitter& emitter)
      : emitter_(emitter), records_(context, kOtherPathsDataset) {}

  // Keys must ascend.
  void emit_audit_records(uint64_t key);

 private:
  Emitter& emitter_;
  engine::GroupReader<OtherPathRecord> records_;
};

}  // namespace nsrebuild::planner
