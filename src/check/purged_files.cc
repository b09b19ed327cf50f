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
  for (auto object = file.objects.begin(); object != file.objects.end();) {
    std::vector<store::ReadRequest> requests;
    for (; object != file.objects.end() && requests.size() < kReadsPerBatch; ++object) {
      if (object->index > 0) requests.push_back({.object = get_object_id(inode, *object)});
    }
    if (!requests.empty() &&
        absl::c_any_of(reader.read_batch(requests), std::mem_fn(&store::ReadResult::exists)))
      return true;
  }
  return false;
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
  const auto is_first = [](const evidence::DataObject& object) { return object.index == 0; };
  if (absl::c_any_of(file.whiteouts, is_in_layout) &&
      absl::c_none_of(file.objects, [&](const evidence::DataObject& object) {
        return is_first(object) && object.pool == planned.layout.pool;
      })) {
    return "its object 0 is a whiteout";
  }
  // Complete journals would have the unlink.
  if (are_journals_complete || file.is_known_to_earlier_job) return std::nullopt;
  if (absl::c_none_of(file.objects, is_first)) {
    if (file.objects.empty() && planned.purge_seconds >= planned.birth_seconds)
      return "a purge queue has deleted its objects";
    const bool is_unwritten = (file.has_pending_backtrace || !file.dentry) && !planned.is_renamed_by_peer;
    if (is_unwritten || planned.is_in_damaged_pg || !file.whiteouts.empty()) return std::nullopt;
    return "it has no object";
  }
  // A client that truncates a file raises truncate_seq. The MDS empties a stray without doing so.
  for (const evidence::DataObject& object : file.objects) {
    if (is_first(object) && is_in_layout(object) && planned.truncate_sequence <= 1 &&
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
