// The OSD's record of an object's last writer tells whether a client or an MDS has set the object's mtime. A
// publication and its rollback keep the mtime and replace that record, so a job stores it for its successors.
#pragma once

#include <memory>
#include <span>

#include "engine/task.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"

namespace nsrebuild::planner {

struct ObjectWriter {
  int64_t pool = -1;
  std::string rados_namespace;
  evidence::ObjectStat stat;
  uint64_t writer_id = 0;  // This and the next fields are not serialized with `stat`.
  bool is_written_after_failure = false;
  bool is_deep_scrubbed = false;
  static constexpr size_t kRequiredFieldCount = 5;
  NSREBUILD_FIELDS(pool, rados_namespace, stat, writer_id, is_written_after_failure, is_deep_scrubbed)

  bool matches_object(const evidence::DataObject& object) const {
    return pool == object.pool && rados_namespace == object.rados_namespace &&
           stat.mtime_ns == object.stat->mtime_ns && stat.size == object.stat->size &&
           stat.truncate_sequence == object.stat->truncate_sequence;
  }
};
// Key: the inode. The last writer of each first object whose writer decides the file's size or mtime.
constexpr Dataset<ObjectWriter> kObjectWritersDataset{"object_writers"};

struct InodeObject {
  cephfs::InodeNumber inode = 0;
  evidence::DataObject* object = nullptr;
};

// The stage must have kObjectWritersDataset as a side input.
class ObjectWriters {
 public:
  explicit ObjectWriters(engine::TaskContext& context) : context_(context) {}

  // Gives each of `objects` the writer that an earlier job has stored for the same mtime, size and
  // truncate_seq, if there is one. Each object must have its `stat`.
  void restore_writers(std::span<const InodeObject> objects);
  // `evidence` must have all stats of rules::list_needed_stats. It is unchanged on return.
  void store_writers(evidence::InodeEvidence& evidence, const evidence::Settings& settings);

 private:
  engine::TaskContext& context_;
  std::unique_ptr<engine::RecordTable<ObjectWriter>> earlier_writers_;  // Opened on first use.
};

}  // namespace nsrebuild::planner
