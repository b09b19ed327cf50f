#include "planner/stat_reader.h"

#include "cephfs/backtrace.h"
#include "planner/object_spans.h"
#include "rules/files/file_data.h"
#include "rules/files/file_layout.h"
#include "rules/files/open_file_mtime.h"
#include "scan/manifest.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxStatsPerRead = 2048;  // Each takes about 3 KiB until its batch ends.

store::ObjectId get_object_id(InodeNumber inode, const evidence::DataObject& object) {
  return {object.pool, object.rados_namespace, cephfs::format_object_name(inode, object.index)};
}

// An OSD's deep scrub, or an MDS's scrub with a tag, becomes the last writer without writing a backtrace.
bool is_scrubbed(const store::ReadResult& object) {
  return object.is_writer_unknown || object.xattrs.contains("scrub_tag");
}

// A deep scrub replaces the last writer, but an MDS raises the mtime only together with a backtrace.
uint64_t infer_writer_id(const store::ReadResult& object) {
  constexpr uint64_t kUnknownClientId = UINT64_MAX;
  return object.is_writer_unknown && !object.xattrs.contains(cephfs::kBacktraceXattr) ? kUnknownClientId
                                                                                      : object.writer_id;
}

}  // namespace

// The plan depends on this version of a later data object, so any other one makes the job stale.
void StatReader::record_read_version(InodeNumber inode, const evidence::DataObject& object,
                                     uint64_t version) {
  if (object.index == 0 || !parameters_.settings.pool_snapshots.may_have_clones) return;
  scan::append_read_version(context_.get_output(scan::kReadVersionsDataset), get_object_id(inode, object),
                            {inode, object.index}, version);
}

bool StatReader::try_use_scanned_stat(InodeNumber inode, evidence::DataObject& object) {
  if (!object.scanned_stat || !uses_shortcuts_) return false;
  const auto [size, mtime_ns, truncate_sequence, version, is_absent] = *object.scanned_stat;
  object.stat = {is_absent ? kWhiteoutSize : size, mtime_ns, truncate_sequence};
  if (!is_absent) record_read_version(inode, object, version);
  return true;
}

void StatReader::request_stat(InodeNumber inode, evidence::DataObject& object) {
  if (try_use_scanned_stat(inode, object)) return;
  store::ReadRequest& request = stat_requests_.emplace_back();
  request.object = get_object_id(inode, object);
  request.truncate_sequence = true;
  request.xattrs = rules::can_hold_backtrace(object);
  requested_objects_.push_back({inode, &object});
  if (stat_requests_.size() == kMaxStatsPerRead) read_requested_stats();
}

void StatReader::read_requested_stats() {
  if (stat_requests_.empty()) return;
  const std::vector<store::ReadResult> results = context_.get_store().read_batch(stat_requests_);
  const uint64_t failure_id = parameters_.last_failure_id;
  for (size_t index = 0; index < results.size(); ++index) {
    const store::ReadResult& result = results[index];
    evidence::DataObject& object = *requested_objects_[index].object;
    object.stat = {result.size,
                   result.mtime_ns,
                   result.truncate_sequence,
                   infer_writer_id(result),
                   failure_id != 0 && result.write_epoch >= failure_id,
                   is_scrubbed(result)};
    if (result.exists) {
      record_read_version(requested_objects_[index].inode, object, result.version);
    } else {
      object.stat->size = kWhiteoutSize;
    }
  }
  object_writers_.restore_writers(requested_objects_);
  stat_requests_.clear();
  requested_objects_.clear();
}

}  // namespace nsrebuild::planner
