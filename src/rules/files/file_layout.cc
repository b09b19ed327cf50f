#include "rules/files/file_layout.h"

#include <absl/algorithm/container.h>
#include <dirent.h>

#include <bit>

#include "evidence/snapshot_layout.h"
#include "rules/attributes.h"

namespace nsrebuild::rules {
namespace {

constexpr uint64_t kMaxObjectSize = uint64_t{1} << 31;

const evidence::OwnBacktrace* find_layout_xattr(const InodeEvidence& evidence, const Settings& settings) {
  return find_newest_backtrace(evidence, [&](const evidence::OwnBacktrace& backtrace) {
    // On a change of pool, the MDS rewrites the backtrace in the old pool, and leaves the old layout there.
    return backtrace.layout && backtrace.layout->pool == backtrace.object_pool && !backtrace.inode_pool &&
           absl::c_linear_search(settings.data_pools, backtrace.object_pool);
  });
}

std::optional<cephfs::FileLayout> find_recorded_layout(const InodeEvidence& evidence,
                                                       const InodeSummary* summary,
                                                       const Settings& settings) {
  const auto is_data_pool = [&](int64_t pool) { return absl::c_linear_search(settings.data_pools, pool); };
  const evidence::OwnBacktrace* with_layout = find_layout_xattr(evidence, settings);
  const bool has_usable_summary = summary != nullptr && is_data_pool(summary->layout.pool);
  if (has_usable_summary && (with_layout == nullptr || with_layout->version <= summary->version)) {
    return evidence::expand_layout(summary->layout);
  }
  if (with_layout != nullptr) return evidence::expand_layout(*with_layout->layout);
  const std::optional<cephfs::FileLayout> layout = evidence::find_snapshot_layout(evidence);
  return layout && is_data_pool(layout->pool) ? layout : std::nullopt;
}

int64_t choose_backtrace_pool(const InodeEvidence& evidence, const Settings& settings) {
  const evidence::OwnBacktrace* newest =
      find_newest_backtrace(evidence, [&](const evidence::OwnBacktrace& backtrace) {
        return absl::c_linear_search(settings.data_pools,
                                     backtrace.inode_pool.value_or(backtrace.object_pool));
      });
  return newest != nullptr ? newest->inode_pool.value_or(newest->object_pool) : settings.data_pools.front();
}

// The MDS changes the layout of a file only if its size is 0 and it was never truncated.
bool may_have_lost_layout_change(const InodeEvidence& evidence, const InodeSummary* summary,
                                 const Settings& settings) {
  return summary != nullptr && summary->size == 0 && summary->truncate_sequence <= 1 &&
         !settings.incomplete_journal_ranks.empty() && !evidence.has_complete_journal.value_or(false);
}

// Any client can create an object with the file's number wherever its key may write. So the layout of a
// file with attributes follows `object` only if a record or its pool is lost.
bool may_follow_object(const InodeEvidence& evidence, const evidence::DataObject& object,
                       const InodeSummary* summary, const Settings& settings) {
  return summary == nullptr || summary->layout.pool < 0 ||
         may_have_lost_layout_change(evidence, summary, settings) ||
         (!absl::c_linear_search(settings.data_pools, summary->layout.pool) &&
          object.rados_namespace == evidence::expand_layout(summary->layout).pool_namespace);
}

// Whether an MDS wrote `object` last, with the copy of a backtrace that puts the file into `pool`. Its data
// is then an earlier inode's.
bool has_only_backtrace_copy(const InodeEvidence& evidence, const evidence::DataObject& object,
                             int64_t pool) {
  return can_hold_backtrace(object) && object.stat && object.stat->writer_id == uint64_t{0} &&
         !object.stat->is_deep_scrubbed &&
         absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
           return backtrace.object_pool == object.pool && backtrace.inode_pool == pool;
         });
}

// Returns the first written object that the layout may follow if none is in `layout`, otherwise null.
const evidence::DataObject* find_data_elsewhere(const InodeEvidence& evidence,
                                                const cephfs::FileLayout& layout, const InodeSummary* summary,
                                                const Settings& settings) {
  const evidence::DataObject* elsewhere = nullptr;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (!was_written(object)) continue;
    if (is_in_layout(object, layout)) return nullptr;
    if (elsewhere == nullptr && may_follow_object(evidence, object, summary, settings) &&
        !has_only_backtrace_copy(evidence, object, layout.pool))
      elsewhere = &object;
  }
  return elsewhere;
}

// The layout of a file whose pool was copied and then deleted. It keeps its striping and RADOS namespace.
std::optional<cephfs::FileLayout> find_copied_layout(const InodeEvidence& evidence,
                                                     const InodeSummary* summary, const Settings& settings) {
  if (summary == nullptr || !summary->layout.custom) return std::nullopt;
  cephfs::FileLayout layout = *summary->layout.custom;
  layout.pool = choose_backtrace_pool(evidence, settings);
  return layout;
}

// Whether `largest_size` is that of an object which a write filled before it continued in the next object. A
// sparse file can imitate that, so a size that is not a power of two must be that of all objects but the
// last.
bool is_full_object_size(const InodeEvidence& evidence,
                         const std::vector<const evidence::DataObject*>& objects, uint64_t largest_size) {
  size_t full_count = 0;
  for (size_t position = 0; position < objects.size(); ++position) {
    const evidence::DataObject& object = *objects[position];
    if (object.stat->size != largest_size) continue;
    const evidence::ObjectSpan* span = evidence.find_span(object);
    if (span != nullptr) full_count += span->full_pair_count;
    if ((span == nullptr || span->last_size == largest_size) && position + 1 < objects.size() &&
        evidence::contains_index(evidence.list_indexes(*objects[position + 1]), object.index + 1))
      ++full_count;
  }
  return full_count > 0 && (std::has_single_bit(largest_size) || full_count == objects.back()->index);
}

// A recorded object size is replaced only if an object exceeds it.
LayoutChoice infer_object_size(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                               bool is_recorded) {
  std::vector<const evidence::DataObject*> objects;
  uint64_t largest_size = 0;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (!is_in_layout(object, layout)) continue;
    if (!object.stat) return {.layout = layout, .needs_all_stats = true};
    objects.push_back(&object);
    largest_size = std::max(largest_size, std::min(object.stat->size, kMaxObjectSize));
  }
  const bool is_exceeded = largest_size > layout.object_size;
  if (objects.empty() || largest_size == layout.object_size || (is_recorded && !is_exceeded)) return {layout};
  cephfs::FileLayout inferred = layout;
  inferred.stripe_count = 1;
  inferred.stripe_unit = inferred.object_size = largest_size;
  if (!cephfs::is_valid_layout(inferred) || !is_full_object_size(evidence, objects, largest_size)) {
    if (!is_exceeded) return {layout};
    inferred.stripe_unit = inferred.object_size = std::bit_ceil(largest_size);
  }
  return {.layout = std::move(inferred), .is_inferred = true};
}

uint64_t get_end_offset(const InodeEvidence& evidence, const evidence::DataObject& object,
                        const cephfs::FileLayout& layout) {
  const evidence::ObjectSpan* span = evidence.find_span(object);
  const auto [index, size] =
      span != nullptr ? span->last_written_object : std::pair(object.index, object.stat->size);
  return cephfs::get_object_end_offset(layout, index, size);
}

// Whether the objects of `layout` leave a hole before the end of their data. Every object must have its stat.
bool has_holes(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  uint64_t byte_count = 0;
  uint64_t end_offset = 0;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (!is_in_layout(object, layout)) continue;
    const evidence::ObjectSpan* span = evidence.find_span(object);
    byte_count += span != nullptr ? span->byte_count : object.stat->size;
    end_offset = std::max(end_offset, get_end_offset(evidence, object, layout));
  }
  return byte_count < end_offset;
}

// Returns where the data ends under `layout`, or nullopt if that has none or an object is too large for it.
// Every object must have its stat.
std::optional<uint64_t> find_end_offset(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  uint64_t end_offset = 0;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (!is_in_layout(object, layout)) continue;
    if (object.stat->size > layout.object_size) return std::nullopt;
    end_offset = std::max(end_offset, get_end_offset(evidence, object, layout));
  }
  return end_offset > 0 ? std::optional(end_offset) : std::nullopt;
}

// The `layout` xattr of a nonempty file differs from its attributes if either is corrupt, or if the backtrace
// is not written yet. It wins only if the objects fit it exactly, and contradict `layout`. A trailing hole
// does not.
LayoutChoice check_nonempty_layout(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                                   uint64_t size, const Settings& settings) {
  const evidence::OwnBacktrace* backtrace = find_layout_xattr(evidence, settings);
  if (backtrace == nullptr || evidence.has_pending_backtrace ||
      evidence::expand_layout(*backtrace->layout) == layout)
    return {layout};
  if (absl::c_any_of(evidence.data_objects, [](const evidence::DataObject& object) { return !object.stat; }))
    return {.layout = layout, .needs_all_stats = true};
  const cephfs::FileLayout xattr_layout = evidence::expand_layout(*backtrace->layout);
  const bool fits_only_xattr = find_end_offset(evidence, xattr_layout) == size &&
                               find_end_offset(evidence, layout).value_or(UINT64_MAX) > size;
  return {.layout = fits_only_xattr ? xattr_layout : layout, .is_inferred = fits_only_xattr};
}

}  // namespace

bool is_in_layout(const evidence::DataObject& object, const cephfs::FileLayout& layout) {
  return object.pool == layout.pool && object.rados_namespace == layout.pool_namespace;
}

bool can_hold_backtrace(const evidence::DataObject& object) {
  return object.index == 0 && object.rados_namespace.empty();
}

bool was_written(const evidence::DataObject& object) {
  return object.index > 0 || !object.stat || object.stat->size > 0;
}

// Only an empty file can change its layout, so the objects override the layout of an empty file only.
LayoutChoice choose_layout(const InodeEvidence& evidence, const InodeSummary* summary,
                           const Settings& settings) {
  std::optional<cephfs::FileLayout> recorded = find_recorded_layout(evidence, summary, settings);
  if (!recorded) recorded = find_copied_layout(evidence, summary, settings);
  cephfs::FileLayout layout =
      recorded ? *recorded : cephfs::make_default_layout(choose_backtrace_pool(evidence, settings));
  if (summary != nullptr && summary->file_type != DT_REG) return {layout};
  if (!cephfs::is_valid_layout(layout)) layout = cephfs::make_default_layout(layout.pool);
  if (summary != nullptr && summary->size > 0 && summary->layout.pool == layout.pool)
    return check_nonempty_layout(evidence, layout, summary->size, settings);
  const evidence::DataObject* elsewhere = find_data_elsewhere(evidence, layout, summary, settings);
  if (elsewhere != nullptr) {
    layout.pool = elsewhere->pool;
    layout.pool_namespace = elsewhere->rados_namespace;
  }
  // The striping of a file that has data cannot have changed.
  if (recorded && summary != nullptr && summary->size > 0 && summary->layout.custom &&
      !absl::c_linear_search(settings.data_pools, summary->layout.pool))
    return {layout};
  LayoutChoice choice = infer_object_size(evidence, layout, recorded && elsewhere == nullptr);
  if (choice.needs_all_stats) return choice;
  choice.follows_data = elsewhere != nullptr;
  // Data in another pool or RADOS namespace proves that a lost update replaced the recorded layout. Holes
  // suggest it, since smaller or striped objects read as a sparse file.
  choice.is_inferred |=
      (recorded && elsewhere != nullptr) ||
      (may_have_lost_layout_change(evidence, summary, settings) && has_holes(evidence, choice.layout));
  // Objects show neither a stripe unit nor whether they are full, so even the default layout is a guess.
  choice.is_inferred |= !recorded && (summary == nullptr || summary->layout.pool < 0) &&
                        absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
                          return object.index > 0 && is_in_layout(object, layout);
                        });
  return choice;
}

}  // namespace nsrebuild::rules
