#include "merge/file_data.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "merge/attributes.h"

namespace nsrebuild::merge {
namespace {

// Objects that are not examined may have a higher truncate_seq than those that are.
constexpr uint32_t kTruncateSequenceStep = 1U << 20;
constexpr uint64_t kMaxFileSize = INT64_MAX;

bool is_in_layout(const DataObject& object, const cephfs::FileLayout& layout) {
  return object.pool == layout.pool && object.rados_namespace == layout.pool_namespace;
}

// Object 0 may exist only for its backtrace. Any other object was created by a write.
bool was_written(const DataObject& object) {
  return object.index > 0 || !object.stat || object.stat->size > 0;
}

cephfs::FileLayout choose_recorded_layout(const InodeEvidence& evidence, const InodeSummary* summary,
                                          const Settings& settings) {
  const auto is_data_pool = [&](int64_t pool) { return absl::c_linear_search(settings.data_pools, pool); };
  const OwnBacktrace* with_layout = find_newest_backtrace(evidence, [&](const OwnBacktrace& backtrace) {
    return backtrace.layout && backtrace.layout->pool == backtrace.object_pool &&
           is_data_pool(backtrace.object_pool);
  });
  const bool has_usable_summary = summary != nullptr && is_data_pool(summary->layout.pool);
  if (has_usable_summary && (with_layout == nullptr || with_layout->version <= summary->version)) {
    return expand_layout(summary->layout);
  }
  if (with_layout != nullptr) return expand_layout(*with_layout->layout);
  const OwnBacktrace* newest = find_newest_backtrace(evidence, [&](const OwnBacktrace& backtrace) {
    return is_data_pool(backtrace.inode_pool.value_or(backtrace.object_pool));
  });
  return cephfs::make_default_layout(newest != nullptr ? newest->inode_pool.value_or(newest->object_pool)
                                                       : settings.data_pools.front());
}

// Only an empty file can change its layout, so data elsewhere overrides the layout of an empty file only.
cephfs::FileLayout choose_layout(const InodeEvidence& evidence, const InodeSummary* summary,
                                 const Settings& settings) {
  cephfs::FileLayout layout = choose_recorded_layout(evidence, summary, settings);
  if (summary != nullptr && summary->file_type != DT_REG) return layout;
  if (!cephfs::is_valid_layout(layout)) layout = cephfs::make_default_layout(layout.pool);
  if (summary != nullptr && summary->size > 0 && summary->layout.pool == layout.pool) return layout;
  const DataObject* elsewhere = nullptr;
  for (const DataObject& object : evidence.data_objects) {
    if (!was_written(object)) continue;
    if (is_in_layout(object, layout)) return layout;
    if (elsewhere == nullptr) elsewhere = &object;
  }
  if (elsewhere != nullptr) {
    layout.pool = elsewhere->pool;
    layout.pool_namespace = elsewhere->rados_namespace;
  }
  return layout;
}

// The objects of the layout from the last one down to the last object set that holds data, and object 0.
struct DataEnd {
  uint64_t offset = 0;
  uint64_t mtime_ns = 0;
  uint32_t truncate_sequence = 0;
  std::vector<size_t> needed_stats;
};

// Returns the file offset at which the readable data of `object` ends. A write that races with a truncation
// can leave bytes beyond the size, which the OSD hides because the object has an older truncate_seq than the
// inode.
uint64_t get_readable_end(const DataObject& object, const cephfs::FileLayout& layout,
                          const InodeSummary* summary) {
  const uint64_t offset = cephfs::get_object_end_offset(layout, object.index, object.stat->size);
  if (summary == nullptr || std::max(object.stat->truncate_sequence, 1U) >= summary->truncate_sequence)
    return offset;
  return cephfs::get_object_end_offset(layout, object.index, 1) > summary->size
             ? 0
             : std::min(offset, summary->size);
}

DataEnd find_data_end(const std::vector<DataObject>& objects, const cephfs::FileLayout& layout,
                      const InodeSummary* summary) {
  DataEnd end;
  uint64_t object_set = UINT64_MAX;
  size_t known_count = 0;
  bool is_complete = false;
  for (size_t position = objects.size(); position-- > 0;) {
    const DataObject& object = objects[position];
    if (!is_in_layout(object, layout)) continue;
    if (object.index / layout.stripe_count != object_set) {
      // Requesting as many objects as were empty so far keeps the number of rounds logarithmic.
      is_complete |= end.offset > 0 || end.needed_stats.size() > known_count;
      object_set = object.index / layout.stripe_count;
    }
    if (is_complete && object.index > 0) continue;
    if (!object.stat) {
      end.needed_stats.push_back(position);
      continue;
    }
    ++known_count;
    const uint64_t offset = get_readable_end(object, layout, summary);
    if (offset <= kMaxFileSize) end.offset = std::max(end.offset, offset);
    end.mtime_ns = std::max(end.mtime_ns, object.stat->mtime_ns);
    end.truncate_sequence = std::max(end.truncate_sequence, object.stat->truncate_sequence);
  }
  return end;
}

void set_size_from_data(const DataEnd& end, uint32_t inode_truncate_sequence, FileState& file) {
  file.size = end.offset;
  file.mtime_ns = end.mtime_ns;
  const uint32_t highest = std::max(end.truncate_sequence, inode_truncate_sequence);
  file.truncate_sequence = highest + std::min(kTruncateSequenceStep, UINT32_MAX - highest);
}

void resolve_recorded_size(const InodeEvidence& evidence, const DataEnd& end, Resolution& resolution) {
  const InodeSummary& summary = *resolution.summary;
  const auto describe_change = [&] { return fmt::format("size {} -> {}", summary.size, end.offset); };
  constexpr uint32_t kTruncating = InodeSummary::kTruncatePending | InodeSummary::kTruncateUntrimmed;
  const bool is_inline = (summary.flags & InodeSummary::kInlineData) != 0;
  if (end.truncate_sequence > summary.truncate_sequence && !is_inline) {
    resolution.findings.push_back({Finding::kTruncateSequence, describe_change()});
    set_size_from_data(end, summary.truncate_sequence, resolution.file);
  } else if (end.offset > summary.size && (summary.flags & kTruncating) == 0) {
    resolution.findings.push_back({Finding::kSizeGrown, describe_change()});
    set_size_from_data(end, summary.truncate_sequence, resolution.file);
  } else if (summary.size > 0 && !is_inline && evidence.data_objects.empty()) {
    resolution.findings.push_back({Finding::kDataMissing});
  }
  if ((summary.flags & kTruncating) != 0) {
    resolution.findings.push_back({Finding::kTruncateInterrupted});
  }
}

std::vector<int64_t> list_old_pools(const InodeEvidence& evidence, int64_t own_pool,
                                    const Settings& settings) {
  std::vector<int64_t> pools;
  for (const int64_t pool : settings.data_pools) {
    const auto is_in_pool = [&](const OwnBacktrace& backtrace) { return backtrace.object_pool == pool; };
    if (pool != own_pool &&
        (pool == settings.data_pools.front() || absl::c_any_of(evidence.backtraces, is_in_pool))) {
      pools.push_back(pool);
    }
  }
  absl::c_sort(pools);
  return pools;
}

}  // namespace

std::vector<size_t> list_needed_stats(InodeEvidence& evidence, const Settings& settings) {
  std::vector<DataObject>& objects = evidence.data_objects;
  absl::c_sort(objects, [](const DataObject& left, const DataObject& right) {
    return std::tie(left.pool, left.rados_namespace, left.index) <
           std::tie(right.pool, right.rados_namespace, right.index);
  });
  if (absl::c_all_of(objects, [](const DataObject& object) { return object.stat.has_value(); })) return {};
  const InodeSummary* summary = choose_attributes(evidence).summary;
  if (summary == nullptr || summary->file_type == DT_REG) {
    DataEnd end = find_data_end(objects, choose_layout(evidence, summary, settings), summary);
    if (end.offset > 0 || !end.needed_stats.empty()) return std::move(end.needed_stats);
  }
  // has_file_data must not depend on which sizes the scan happened to give.
  std::vector<size_t> needed_stats;
  for (size_t position = 0; position < objects.size(); ++position) {
    if (!objects[position].stat) needed_stats.push_back(position);
  }
  return needed_stats;
}

bool has_file_data(const InodeEvidence& evidence) {
  return absl::c_any_of(evidence.data_objects,
                        [](const DataObject& object) { return object.stat && object.stat->size > 0; });
}

void resolve_file_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  const InodeSummary* summary = resolution.summary ? &*resolution.summary : nullptr;
  const cephfs::FileLayout layout = choose_layout(evidence, summary, settings);
  FileState& file = resolution.file;
  file.layout = compact_layout(layout);
  file.old_pools = list_old_pools(evidence, layout.pool, settings);
  if (summary != nullptr) {
    file.size = summary->size;
    if (!(layout == expand_layout(summary->layout))) {
      resolution.findings.push_back({Finding::kLayoutChanged, fmt::format("pool {}", layout.pool)});
    }
  }

  const bool is_regular = resolution.file_type == DT_REG;
  if (absl::c_any_of(evidence.data_objects, [&](const DataObject& object) {
        return was_written(object) && !(is_regular && is_in_layout(object, layout));
      })) {
    resolution.findings.push_back({Finding::kDataUnreferenced});
  }
  if (summary == nullptr) {
    set_size_from_data(find_data_end(evidence.data_objects, layout, summary), 0, file);
    if (file.symlink_target) file.size = file.symlink_target->size();
  } else if (is_regular) {
    resolve_recorded_size(evidence, find_data_end(evidence.data_objects, layout, summary), resolution);
  }
}

}  // namespace nsrebuild::merge
