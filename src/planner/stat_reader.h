// Reads the size, mtime and last writer of data objects in batches, unless the scan has recorded them.
#pragma once

#include "base/shortcuts.h"
#include "planner/object_writers.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// It sets the size of each whiteout to kWhiteoutSize.
class StatReader {
 public:
  StatReader(engine::TaskContext& context, const StageParameters& parameters, ObjectWriters& object_writers)
      : context_(context), parameters_(parameters), object_writers_(object_writers) {}

  // Has the effects of a read, so that no result depends on the scan path.
  bool try_use_scanned_stat(InodeNumber inode, evidence::DataObject& object);
  // `object` must not move until read_requested_stats has set its `stat`.
  void request_stat(InodeNumber inode, evidence::DataObject& object);
  void read_requested_stats();

 private:
  void record_read_version(InodeNumber inode, const evidence::DataObject& object, uint64_t version);

  engine::TaskContext& context_;
  const StageParameters& parameters_;
  ObjectWriters& object_writers_;
  const bool uses_shortcuts_ = are_shortcuts_enabled();
  std::vector<store::ReadRequest> stat_requests_;
  std::vector<InodeObject> requested_objects_;
};

}  // namespace nsrebuild::planner
