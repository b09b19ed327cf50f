#include "check/purged_files.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::check {
namespace {

store::ObjectId get_object_id(InodeNumber inode, const evidence::DataObject& object) {
  return {object.pool, object.rados_namespace, cephfs::format_object_name(inode, object.index)};
}

// A listing includes whiteouts, so the objects above index 0 are read.
bool has_later_object(InodeNumber inode, const DatalessFile& file, store::ObjectReader& reader) {
  constexpr size_t kReadsPerBatch = 64;
  std::vector<store::ReadRequest> requests;
  const auto has_requested_object = [&] {
    return !requests.empty() && absl::c_any_of(reader.read_batch(std::exchange(requests, {})),
                                               std::mem_fn(&store::ReadResult::exists));
  };
  for (const auto& [location, ranges] : file.later_objects) {
    for (const auto& [first, count] : ranges) {
      for (uint64_t index = first; index - first < count; ++index) {
        requests.push_back({.object = get_object_id(inode, {location.first, location.second, index})});
        if (requests.size() == kReadsPerBatch && has_requested_object()) return true;
      }
    }
  }
  return has_requested_object();
}

bool has_clone_with_data(const store::ObjectId& object, store::ObjectReader& reader) {
  return absl::c_any_of(reader.read_object({.object = object, .snap_set = true}).snap_set.clones,
                        [](const store::Clone& clone) { return clone.size > 0; });
}

std::optional<std::string_view> examine_first_object(const PlannedFile& planned, const DatalessFile& file,
                                                     bool are_journals_complete,
                                                     store::ObjectReader& reader) {
  const auto is_in_layout = [&](const auto& object) {
    return object.pool == planned.layout.pool && object.rados_namespace == planned.layout.pool_namespace;
  };
  if (absl::c_any_of(file.whiteouts, is_in_layout) &&
      absl::c_none_of(file.first_objects, [&](const evidence::DataObject& object) {
        return object.pool == planned.layout.pool;
      })) {
    return "its object 0 is a whiteout";
  }
  // Complete journals would have the unlink.
  if (are_journals_complete || file.is_known_to_earlier_job) return std::nullopt;
  if (file.first_objects.empty()) {
    if (file.later_objects.empty() && planned.purge_seconds >= planned.birth_seconds)
      return "a purge queue has deleted its objects";
    const bool is_unwritten = (file.has_pending_backtrace || !file.dentry) && !planned.is_renamed_by_peer;
    if (is_unwritten || planned.is_in_damaged_pg || !file.whiteouts.empty()) return std::nullopt;
    return "it has no object";
  }
  // A client that truncates a file raises truncate_seq. The MDS empties a stray without doing so.
  for (const evidence::DataObject& object : file.first_objects) {
    if (is_in_layout(object) && planned.truncate_sequence <= 1 &&
        has_clone_with_data(get_object_id(planned.inode, object), reader)) {
      return "only clones have its data";
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string_view> find_purge_evidence(const PlannedFile& planned, const DatalessFile& file,
                                                    bool are_journals_complete, store::ObjectReader& reader) {
  const auto evidence = examine_first_object(planned, file, are_journals_complete, reader);
  return evidence && !has_later_object(planned.inode, file, reader) ? evidence : std::nullopt;
}

}  // namespace nsrebuild::check
