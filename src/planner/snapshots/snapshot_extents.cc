#include "planner/snapshots/snapshot_extents.h"

#include "rules/snapshots/snapshot_resolution.h"
#include "store/read_queue.h"

namespace nsrebuild::planner {
namespace {

using rules::SnapshotFileSize;

// An object's index, and a snapshot that reads the clone or the head in question.
using ObjectVersion = std::pair<uint64_t, cephfs::SnapId>;

// Before its first write to a pool, a client creates that file's object 0 without a snapshot context. The
// write then clones the empty object for every earlier snapshot.
bool is_permission_probe(const store::ReadResult& clone) {
  return clone.size == 0 && clone.xattrs.empty() && clone.truncate_sequence == 0;
}

class FileExtents {
 public:
  explicit FileExtents(const ExtentRequest& request) : file_(*request.file) {
    if (request.snap_ids.empty() && !request.lists_clones) return;
    layout_ = evidence::expand_layout(rules::get_snapshot_file_state(file_).layout);
    if (!cephfs::is_valid_layout(layout_)) return;
    lists_clones_ = request.lists_clones;
    for (const cephfs::SnapId id : request.snap_ids) extents_[id];
  }

  void request_snap_sets(store::ReadQueue& queue) {
    if (extents_.empty() && !lists_clones_) return;
    for (const auto& [first_index, count] : file_.snapshots.object_ranges) {
      for (uint64_t index = first_index; index - first_index < count; ++index) {
        queue.add_read({.object = get_object(index), .snap_set = true},
                       [this, index](const store::ReadResult& result) { add_snap_set(index, result); });
      }
    }
  }

  // A snap set has only sizes. The time and truncate_seq come from the object that ends the data.
  void request_last_objects(store::ReadQueue& queue) {
    std::map<ObjectVersion, std::vector<SnapshotFileSize*>> readers;
    for (const auto& [id, version] : last_objects_) {
      if (!extents_.at(id).is_head) readers[version].push_back(&extents_.at(id));
    }
    for (auto& [version, extents] : readers) {
      queue.add_read({.object = get_object(version.first),
                      .xattrs = extents.front()->size == 0,
                      .truncate_sequence = true,
                      .snap_id = version.second},
                     [extents = extents](const store::ReadResult& result) {
                       for (SnapshotFileSize* extent : extents) {
                         extent->mtime_ns = result.mtime_ns;
                         extent->truncate_sequence = result.truncate_sequence;
                         if (is_permission_probe(result)) extent->presence = SnapshotFileSize::kAbsent;
                       }
                     });
    }
  }

  rules::SnapshotFileSizes take_extents() { return std::move(extents_); }

 private:
  store::ObjectId get_object(uint64_t index) const {
    return {layout_.pool, layout_.pool_namespace, cephfs::format_object_name(file_.inode, index)};
  }

  // A snapshot above the snap set's sequence reads the head. Any other reads the clone that lists it, if any.
  void add_snap_set(uint64_t index, const store::ReadResult& result) {
    const store::SnapSet& snap_set = result.snap_set;
    if (lists_clones_) return add_clone_ids(snap_set);
    for (auto& [id, extent] : extents_) {
      if (id > snap_set.sequence) {
        // The MDS creates object 0 for the backtrace, without a snapshot context.
        const bool was_written = index > 0 || result.size > 0 || !snap_set.clones.empty();
        if (result.exists && was_written) add_object(id, {index, snap_set.sequence + 1}, result.size);
        continue;
      }
      extent.is_head = false;
      extent.presence = std::max(extent.presence, SnapshotFileSize::kAbsent);
    }
    for (const store::Clone& clone : snap_set.clones) {
      std::optional<cephfs::SnapId> first_id;
      for (const cephfs::SnapId id : clone.snap_ids) {
        if (!extents_.contains(id)) continue;
        if (!first_id) first_id = id;
        add_object(id, {index, *first_id}, clone.size);
      }
    }
  }

  void add_clone_ids(const store::SnapSet& snap_set) {
    for (const store::Clone& clone : snap_set.clones) {
      if (clone.size == 0) continue;
      for (const cephfs::SnapId id : clone.snap_ids) extents_[id];
    }
  }

  void add_object(cephfs::SnapId id, ObjectVersion version, uint64_t object_size) {
    SnapshotFileSize& extent = extents_.at(id);
    const uint64_t end_offset = cephfs::get_object_end_offset(layout_, version.first, object_size);
    if (end_offset > INT64_MAX) return;
    if (std::exchange(extent.presence, SnapshotFileSize::kPresent) == SnapshotFileSize::kPresent &&
        end_offset <= extent.size)
      return;
    extent.size = end_offset;
    last_objects_[id] = version;
  }

  const rules::Resolution& file_;
  cephfs::FileLayout layout_;
  bool lists_clones_ = false;
  rules::SnapshotFileSizes extents_;
  std::map<cephfs::SnapId, ObjectVersion> last_objects_;
};

}  // namespace

std::vector<rules::SnapshotFileSizes> read_data_extents(store::ObjectReader& reader,
                                                        std::span<const ExtentRequest> requests) {
  std::vector<FileExtents> files(requests.begin(), requests.end());
  store::ReadQueue queue(reader);
  for (FileExtents& file : files) file.request_snap_sets(queue);
  queue.finish_reads();
  for (FileExtents& file : files) file.request_last_objects(queue);
  queue.finish_reads();
  std::vector<rules::SnapshotFileSizes> extents;
  extents.reserve(files.size());
  for (FileExtents& file : files) extents.push_back(file.take_extents());
  return extents;
}

}  // namespace nsrebuild::planner
