#include "planner/object_writers.h"

#include <absl/algorithm/container.h>

#include <map>
#include <utility>

#include "evidence/inode_key.h"
#include "rules/files/file_data.h"
#include "rules/files/file_layout.h"

namespace nsrebuild::planner {

void ObjectWriters::restore_writers(std::span<const InodeObject> objects) {
  std::multimap<uint64_t, evidence::DataObject*> first_objects;
  for (const auto& [inode, object] : objects) {
    if (rules::can_hold_backtrace(*object)) first_objects.emplace(evidence::get_inode_key(inode), object);
  }
  if (first_objects.empty()) return;
  std::vector<uint64_t> keys;
  for (const auto& [key, object] : first_objects) {
    if (keys.empty() || keys.back() != key) keys.push_back(key);
  }
  if (!earlier_writers_) earlier_writers_ = context_.open_table(kObjectWritersDataset);
  earlier_writers_->lookup_records(keys, [&](uint64_t key, const ObjectWriter& writer) {
    for (auto [entry, end] = first_objects.equal_range(key); entry != end; ++entry) {
      if (!writer.matches_object(*entry->second)) continue;
      entry->second->stat->writer_id = writer.writer_id;
      entry->second->stat->is_written_after_failure = writer.is_written_after_failure;
      entry->second->stat->is_deep_scrubbed = writer.is_deep_scrubbed;
    }
  });
}

void ObjectWriters::store_writers(evidence::InodeEvidence& evidence, const evidence::Settings& settings) {
  for (size_t index = 0; index < evidence.data_objects.size(); ++index) {
    evidence::DataObject& object = evidence.data_objects[index];
    if (!rules::can_hold_backtrace(object) || !object.stat || !object.stat->writer_id) continue;
    // The merge rules request an unknown writer only if they depend on it.
    const uint64_t writer_id = *std::exchange(object.stat->writer_id, std::nullopt);
    const bool is_needed = absl::c_linear_search(rules::list_needed_stats(evidence, settings), index);
    object.stat->writer_id = writer_id;
    if (!is_needed) continue;
    context_.get_output(kObjectWritersDataset)
        .append_record(evidence::get_inode_key(evidence.inode),
                       ObjectWriter{object.pool, object.rados_namespace, *object.stat, writer_id,
                                    object.stat->is_written_after_failure, object.stat->is_deep_scrubbed});
  }
}

}  // namespace nsrebuild::planner
