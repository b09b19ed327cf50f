#include "planner/object_spans.h"

#include <algorithm>

namespace nsrebuild::planner {
namespace {

using evidence::DataObject;
using evidence::InodeEvidence;
using evidence::ObjectSpan;

// Object 0 has the backtrace, and a finding names the first three objects.
constexpr size_t kFirstSingleCount = 4;
constexpr size_t kStatsPerRead = 2048;

void add_span(ObjectSpan span, const std::optional<evidence::ObjectStat>& stat,
              std::vector<DataObject>& objects, InodeEvidence& evidence) {
  if (span.indexes.empty()) return;
  objects.push_back({span.pool, span.rados_namespace, span.get_last_index(), stat});
  evidence.object_spans.push_back(std::move(span));
}

// Adds the objects of `span` without their stats. The last `single_count` and the first few are single.
void add_objects(const ObjectSpan& span, uint64_t first_single_count, uint64_t single_count,
                 InodeEvidence& evidence) {
  const uint64_t count = evidence::count_indexes_below(span.indexes);
  ObjectSpan middle{span.pool, span.rados_namespace};
  uint64_t position = 0;
  for (const auto& [first, length] : span.indexes) {
    for (uint64_t index = first; index - first < length; ++index, ++position) {
      if (position < first_single_count || position + single_count >= count) {
        evidence.data_objects.push_back({span.pool, span.rados_namespace, index});
      } else {
        evidence::append_indexes(middle.indexes, index);
      }
    }
  }
  add_span(std::move(middle), std::nullopt, evidence.data_objects, evidence);
}

// Adds the two halves of `span`, without their stats.
void bisect_span(const ObjectSpan& span, InodeEvidence& evidence) {
  ObjectSpan lower{span.pool, span.rados_namespace};
  ObjectSpan upper = lower;
  uint64_t missing_count = evidence::count_indexes_below(span.indexes) / 2;
  for (const auto& [first, length] : span.indexes) {
    const uint64_t lower_length = std::min(length, missing_count);
    missing_count -= lower_length;
    if (lower_length > 0) lower.indexes.emplace_back(first, lower_length);
    if (lower_length < length) upper.indexes.emplace_back(first + lower_length, length - lower_length);
  }
  add_span(std::move(lower), std::nullopt, evidence.data_objects, evidence);
  add_span(std::move(upper), std::nullopt, evidence.data_objects, evidence);
}

// Objects must be added in ascending order.
void add_stat(const DataObject& object, ObjectSpan& span, evidence::ObjectStat& maxima) {
  const evidence::ObjectStat& stat = object.stat.value();
  if (stat.size > maxima.size) {
    span.full_pair_count = 0;
  } else if (!span.indexes.empty() && span.last_size == maxima.size &&
             span.get_last_index() + 1 == object.index) {
    ++span.full_pair_count;
  }
  evidence::append_indexes(span.indexes, object.index);
  span.last_size = stat.size;
  span.byte_count += stat.size;
  if (stat.size > 0) {
    span.last_written_object = {object.index, stat.size};
    span.written_mtime_ns = std::max(span.written_mtime_ns, stat.mtime_ns);
  }
  span.minima = {std::min(span.minima.size, stat.size), std::min(span.minima.mtime_ns, stat.mtime_ns),
                 std::min(span.minima.truncate_sequence, stat.truncate_sequence)};
  maxima.size = std::max(maxima.size, stat.size);
  maxima.mtime_ns = std::max(maxima.mtime_ns, stat.mtime_ns);
  maxima.truncate_sequence = std::max(maxima.truncate_sequence, stat.truncate_sequence);
}

void read_span(const ObjectSpan& span, StatFunction read_stats, InodeEvidence& evidence) {
  ObjectSpan objects{span.pool, span.rados_namespace};
  ObjectSpan whiteouts = objects;
  evidence::ObjectStat maxima;
  uint64_t object_count = 0;
  std::vector<DataObject> batch;
  const auto flush_batch = [&] {
    read_stats(batch);
    for (const DataObject& object : std::exchange(batch, {})) {
      if (is_whiteout(object)) {
        evidence::append_indexes(whiteouts.indexes, object.index);
      } else if (++object_count <= kFirstSingleCount) {
        evidence.data_objects.push_back(object);  // The earlier single ones may be whiteouts.
      } else {
        add_stat(object, objects, maxima);
      }
    }
  };
  for (const auto& [first, length] : span.indexes) {
    for (uint64_t index = first; index - first < length; ++index) {
      batch.push_back({span.pool, span.rados_namespace, index});
      if (batch.size() == kStatsPerRead) flush_batch();
    }
  }
  flush_batch();
  add_span(std::move(objects), maxima, evidence.data_objects, evidence);
  add_span(std::move(whiteouts), evidence::ObjectStat{kWhiteoutSize}, evidence.whiteouts, evidence);
}

}  // namespace

void ObjectSpanBuilder::collect_objects(InodeEvidence& evidence) {
  if (indexes_.empty() && evidence.data_objects.size() <= max_object_count_) return;
  std::erase_if(evidence.data_objects, [&](const DataObject& object) {
    if (object.index > 0) indexes_[{object.pool, object.rados_namespace}].add_index(object.index);
    return object.index > 0;
  });
}

void ObjectSpanBuilder::finish_inode(InodeEvidence& evidence) {
  for (const auto& [location, bitmap] : std::exchange(indexes_, {})) {
    add_objects({location.first, location.second, bitmap.list_ranges()}, kFirstSingleCount,
                max_object_count_ / 2, evidence);
  }
}

bool ObjectSpanBuilder::try_refine_span(InodeEvidence& evidence, std::span<const size_t> positions,
                                        StatFunction read_stats) const {
  std::vector<DataObject>& objects = evidence.data_objects;
  const auto position = std::ranges::find_if(
      positions, [&](size_t candidate) { return evidence.find_span(objects[candidate]) != nullptr; });
  if (position == positions.end()) return false;
  const bool has_stat = objects[*position].stat.has_value();
  const auto stored =
      evidence.object_spans.begin() + (evidence.find_span(objects[*position]) - evidence.object_spans.data());
  const ObjectSpan span = std::move(*stored);
  evidence.object_spans.erase(stored);
  objects.erase(objects.begin() + static_cast<ptrdiff_t>(*position));
  // With a limit that grows with the single objects, the number of rounds stays small for any file.
  const uint64_t max_single_count = std::max(objects.size(), max_object_count_);
  if (!has_stat) {
    read_span(span, read_stats, evidence);
  } else if (evidence::count_indexes_below(span.indexes) > max_single_count) {
    bisect_span(span, evidence);
  } else {
    add_objects(span, 0, max_single_count, evidence);
  }
  return true;
}

}  // namespace nsrebuild::planner
