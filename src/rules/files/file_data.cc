#include "rules/files/file_data.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/text.h"
#include "evidence/own_mtime.h"
#include "rules/attributes.h"
#include "rules/files/file_layout.h"
#include "rules/files/open_file_mtime.h"

namespace nsrebuild::rules {
namespace {

// A whiteout that was not read may have a higher truncate_seq than the objects.
constexpr uint32_t kTruncateSequenceStep = 1U << 20;
constexpr size_t kMaxListedObjectCount = 3;          // A finding names this many unreferenced objects.
constexpr uint32_t kMaxMountWriteDelaySeconds = 60;  // From setting a ctime to writing the backtrace.
constexpr uint32_t kTruncating = InodeSummary::kTruncatePending | InodeSummary::kTruncateUntrimmed;

// The objects of the layout from the last one down to the last object set that holds data, and object 0.
struct DataEnd {
  uint64_t offset = 0;
  uint32_t truncate_sequence = 0;
  // The positions, descending, of the objects whose bytes beyond the recorded size are not the file's.
  std::vector<size_t> foreign_objects;
  std::vector<size_t> needed_stats;
  bool needs_all_stats = false;
  bool may_be_foreign = false;  // The data beyond the recorded size may be an append, or an earlier inode's.
  bool has_scrubbed_append = false;  // See may_have_scrubbed_append.
};

bool may_have_lost_updates(const InodeEvidence& evidence, const Settings& settings) {
  return !evidence.has_complete_journal.value_or(settings.incomplete_journal_ranks.empty());
}

// Finds where the data of a regular file ends.
class DataEndFinder {
 public:
  // `summary` is null if the attributes are lost.
  DataEndFinder(const InodeEvidence& evidence, const cephfs::FileLayout& layout, const InodeSummary* summary,
                const Settings& settings, bool may_have_lost_updates)
      : evidence_(evidence),
        objects_(evidence.data_objects),
        layout_(layout),
        summary_(summary),
        may_have_lost_updates_(may_have_lost_updates) {
    if (summary == nullptr) return;
    if (summary->size <= settings.max_file_size) max_offset_ = std::min(settings.max_file_size, max_offset_);
    write_ceiling_ = evidence.write_ceiling.value_or(summary->ctime_ceiling);
    has_larger_file_ = evidence.reuse && evidence.reuse->has_larger_file;
    // The MDS sets the size of a stray to 0 before it removes the data.
    const bool is_closed = !summary->open_file && summary->link_count > 0 &&
                           absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
                             return backtrace.version > summary->version;
                           });
    if (is_closed && may_have_lost_updates) overlong_position_ = find_overlong_backtrace_object();
    is_size_final_ = is_closed && (!may_have_lost_updates || is_overlong_object_from_daemon(false));
  }

  DataEnd find_end() const {
    DataEnd end;
    if (overlong_position_ && !objects_[*overlong_position_].stat->writer_id)
      end.needed_stats.push_back(*overlong_position_);
    uint64_t object_set = UINT64_MAX;
    size_t known_count = 0;
    bool is_complete = false;
    std::vector<size_t> span_positions;
    for (size_t position = objects_.size(); position-- > 0;) {
      const evidence::DataObject& object = objects_[position];
      if (!is_in_layout(object, layout_)) continue;
      if (object.index / layout_.stripe_count != object_set) {
        // Requesting as many objects as were empty so far keeps the number of rounds logarithmic.
        is_complete |= end.offset > 0 || end.needed_stats.size() > known_count;
        object_set = object.index / layout_.stripe_count;
      }
      if (is_complete && object.index > 0) continue;
      if (!object.stat || needs_single_objects(object, end)) {
        end.needed_stats.push_back(position);
        continue;
      }
      ++known_count;
      add_object(position, end);
      if (evidence_.find_span(object) != nullptr) span_positions.push_back(position);
    }
    if (end.needed_stats.empty() && !span_positions.empty())
      end.needed_stats = list_boundary_spans(end, span_positions);
    return end;
  }

 private:
  // Returns the position of object 0 if it has data beyond the recorded size, and the file's current
  // backtrace.
  std::optional<size_t> find_overlong_backtrace_object() const {
    const auto object = absl::c_find_if(objects_, [&](const evidence::DataObject& candidate) {
      return can_hold_backtrace(candidate) && is_in_layout(candidate, layout_);
    });
    const bool is_overlong =
        object != objects_.end() && object->stat &&
        cephfs::get_object_end_offset(layout_, 0, object->stat->size) > summary_->size &&
        get_truncate_sequence(*object->stat) == summary_->truncate_sequence &&
        absl::c_any_of(evidence_.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
          return backtrace.object_pool == layout_.pool && backtrace.version > 0 &&
                 absl::c_any_of(evidence_.claims, [&](const Claim& claim) {
                   return claim.source <= Source::kDentry && claim.parent == backtrace.parent &&
                          claim.name == backtrace.name;
                 });
        });
    return is_overlong ? std::optional<size_t>(object - objects_.begin()) : std::nullopt;
  }

  // An MDS journals a client's permission to write before it grants it. So a backtrace that it writes after
  // an unrecorded append is newer than the record. If it wrote this one last, the bytes are an earlier
  // inode's.
  bool is_overlong_object_from_daemon(bool is_deep_scrub) const {
    if (!overlong_position_) return false;
    const evidence::ObjectStat& stat = *objects_[*overlong_position_].stat;
    return stat.writer_id == uint64_t{0} && stat.is_deep_scrubbed == is_deep_scrub;
  }

  // A deep scrub hides the last writer, and an mtime before the btime may be from a wrong clock.
  bool may_precede_file(size_t position) const {
    const uint32_t seconds = evidence::make_time(objects_[position].stat->mtime_ns).seconds;
    return (position == overlong_position_ && is_overlong_object_from_daemon(true)) ||
           (seconds != 0 && seconds < summary_->birth_seconds);
  }

  // The maxima of a span suffice only if none of its objects holds data of the file, and all or none are
  // foreign.
  bool needs_single_objects(const evidence::DataObject& object, const DataEnd& end) const {
    const evidence::ObjectSpan* span = evidence_.find_span(object);
    if (span == nullptr) return false;
    if (end.offset > 0) return true;  // Only those in the last object set count.
    const evidence::ObjectStat& maxima = *object.stat;
    if (maxima.size == 0) return false;
    const bool has_empty_object = span->minima.size == 0;
    const uint64_t first_index = span->indexes.front().first;
    if (cephfs::get_object_end_offset(layout_, first_index, 1) > max_offset_) return has_empty_object;
    if (summary_ == nullptr || !starts_beyond_size({.index = first_index}) ||
        cephfs::get_object_end_offset(layout_, object.index + layout_.stripe_count, maxima.size) >
            max_offset_)
      return true;
    if (has_larger_file_) return has_empty_object;
    if (get_truncate_sequence(maxima) < summary_->truncate_sequence) return false;
    const auto is_foreign = [&](const evidence::ObjectStat& stat) {
      return get_truncate_sequence(stat) == summary_->truncate_sequence && has_recorded_mtime(stat);
    };
    return has_empty_object || !is_size_final_ || !is_foreign(span->minima) || !is_foreign(maxima);
  }

  // Returns those of `span_positions` that have objects which other rules need singly: those that a finding
  // names, and those in the last object set of the file or of all written objects.
  std::vector<size_t> list_boundary_spans(const DataEnd& end, std::vector<size_t> span_positions) const {
    const uint64_t size = std::max(end.offset, summary_ != nullptr ? summary_->size : 0);
    const auto named_positions =
        std::span(end.foreign_objects).last(std::min(end.foreign_objects.size(), kMaxListedObjectCount));
    const auto get_set_index = [&](uint64_t index) { return index - index % layout_.stripe_count; };
    uint64_t last_written_index = 0;
    for (const evidence::DataObject& object : objects_) {
      if (!is_in_layout(object, layout_) || !object.stat || object.stat->size == 0) continue;
      const evidence::ObjectSpan* span = evidence_.find_span(object);
      last_written_index = span != nullptr ? span->last_written_object.first : object.index;
    }
    std::erase_if(span_positions, [&](size_t position) {
      if (objects_[position].stat->size == 0) return true;
      const evidence::ObjectSpan& span = *evidence_.find_span(objects_[position]);
      return cephfs::get_object_end_offset(layout_, get_set_index(span.indexes.front().first), 1) > size &&
             span.last_written_object.first < get_set_index(last_written_index) &&
             !absl::c_linear_search(named_positions, position);
    });
    return span_positions;
  }

  static uint32_t get_truncate_sequence(const evidence::ObjectStat& stat) {
    return std::max(stat.truncate_sequence, 1U);
  }

  // A write need not set an mtime.
  bool has_recorded_mtime(const evidence::ObjectStat& stat) const {
    const cephfs::Time mtime = evidence::make_time(stat.mtime_ns);
    return mtime.seconds != 0 && evidence::round_up_seconds(mtime) <= write_ceiling_;
  }

  void add_object(size_t position, DataEnd& end) const {
    const evidence::DataObject& object = objects_[position];
    uint64_t offset = cephfs::get_object_end_offset(layout_, object.index, object.stat->size);
    if (offset > max_offset_) {
      end.foreign_objects.push_back(position);
      return;
    }
    if (summary_ != nullptr && offset > summary_->size) {
      const uint32_t truncate_sequence = get_truncate_sequence(*object.stat);
      // A write that races with a truncation can leave bytes beyond the size, which the OSD hides.
      const bool is_hidden = truncate_sequence < summary_->truncate_sequence;
      const bool is_foreign =
          has_larger_file_ || (is_size_final_ && truncate_sequence == summary_->truncate_sequence &&
                               !is_written_after_record(position, end.needed_stats));
      if (is_foreign) end.foreign_objects.push_back(position);
      end.has_scrubbed_append |= is_foreign && !has_larger_file_ && object.stat->is_deep_scrubbed &&
                                 !has_recorded_mtime(*object.stat) &&
                                 position == find_overlong_backtrace_object();
      if (is_hidden || is_foreign) {
        offset = starts_beyond_size(object) ? 0 : summary_->size;
      } else if (may_have_lost_updates_ && truncate_sequence == summary_->truncate_sequence) {
        end.may_be_foreign |= may_precede_file(position);
      }
    }
    end.offset = std::max(end.offset, offset);
    end.truncate_sequence = std::max(end.truncate_sequence, object.stat->truncate_sequence);
  }

  bool starts_beyond_size(const evidence::DataObject& object) const {
    return cephfs::get_object_end_offset(layout_, object.index, 1) > summary_->size;
  }

  // That shows a rollback of the metadata pool, or a journal reset. Earlier bytes are of a former user of the
  // inode number, or a recorded write has superseded them. If an MDS wrote last, it wrote a backtrace, and
  // none is newer than the record.
  bool is_written_after_record(size_t position, std::vector<size_t>& needed_stats) const {
    const evidence::DataObject& object = objects_[position];
    if (has_recorded_mtime(*object.stat)) return false;
    if (!can_hold_backtrace(object)) return true;
    if (!object.stat->writer_id) needed_stats.push_back(position);
    // A repair tool or a rolled-back job hides who has set the mtime.
    return object.stat->writer_id != uint64_t{0} && !object.stat->is_written_after_failure;
  }

  const InodeEvidence& evidence_;
  const std::vector<evidence::DataObject>& objects_;
  const cephfs::FileLayout& layout_;
  const InodeSummary* summary_;
  bool may_have_lost_updates_;
  std::optional<size_t> overlong_position_;  // Set only for a closed file that may have lost updates.
  uint32_t write_ceiling_ = 0;
  uint64_t max_offset_ = INT64_MAX;
  bool has_larger_file_ = false;  // See NumberReuse.
  bool is_size_final_ = false;  // No client could write to the file, and no later record is known to be lost.
};

// Whether the objects show a change that `summary` lacks, or there is no `summary`.
bool contradicts_size(const InodeSummary* summary, const DataEnd& end) {
  return summary == nullptr || end.truncate_sequence > summary->truncate_sequence ||
         end.offset > summary->size;
}

// Whether the objects may have been written after the mtime in `summary`. Any of them may be the newest.
bool needs_object_mtimes(const InodeSummary* summary, const DataEnd& end) {
  return contradicts_size(summary, end) || (end.offset > 0 && summary->open_file);
}

// A truncation inside a hole touches no object, but each later write gives its object the new truncate_seq.
bool may_hide_truncation(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                         const InodeSummary* summary, const Settings& settings) {
  if (summary == nullptr || settings.incomplete_journal_ranks.empty()) return false;
  const uint64_t object_count = cephfs::get_object_count(layout, summary->size);
  uint64_t listed_count = 0;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (is_in_layout(object, layout))
      listed_count += evidence::count_indexes_below(evidence.list_indexes(object), object_count);
  }
  return listed_count < object_count;
}

DataEnd find_data_end(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                      const InodeSummary* summary, const Settings& settings) {
  DataEnd end = DataEndFinder(evidence, layout, summary, settings, may_have_lost_updates(evidence, settings))
                    .find_end();
  if (!needs_object_mtimes(summary, end) && !may_hide_truncation(evidence, layout, summary, settings))
    return end;
  end.needs_all_stats = true;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (is_in_layout(object, layout) && object.stat)
      end.truncate_sequence = std::max(end.truncate_sequence, object.stat->truncate_sequence);
  }
  return end;
}

uint64_t find_newest_mtime(const std::vector<evidence::DataObject>& objects,
                           const cephfs::FileLayout& layout) {
  uint64_t mtime_ns = 0;
  for (const evidence::DataObject& object : objects) {
    if (is_in_layout(object, layout) && object.stat) mtime_ns = std::max(mtime_ns, object.stat->mtime_ns);
  }
  return mtime_ns;
}

uint32_t raise_truncate_sequence(uint32_t highest) {
  return highest + std::min(kTruncateSequenceStep, UINT32_MAX - highest);
}

std::optional<uint64_t> find_first_whiteout(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  std::optional<uint64_t> index;
  for (const evidence::DataObject& whiteout : evidence.whiteouts) {
    if (is_in_layout(whiteout, layout)) index = std::min(index.value_or(UINT64_MAX), whiteout.index);
  }
  return index;
}

// An OSD discards writes with a lower truncate_seq than the object's. In an erasure-coded pool, a higher one
// can zero the last stripe of a full object, to which no MDS sends a truncation. So foreign data beyond such
// an object stays as reachable as it was.
uint32_t choose_truncate_sequence(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                                  const DataEnd& end, uint32_t recorded) {
  const uint32_t highest =
      std::max({end.truncate_sequence, evidence.whiteout_sequence.value_or(0), recorded});
  const bool has_unread_whiteout = !evidence.whiteout_sequence && find_first_whiteout(evidence, layout);
  const bool hides_foreign_data =
      !end.foreign_objects.empty() &&
      (!evidence.is_erasure_coded || end.offset < layout.object_size || evidence.reuse);
  return hides_foreign_data || has_unread_whiteout || end.offset == 0 ? raise_truncate_sequence(highest)
                                                                      : highest;
}

// A whiteout above index 0 is known only if its object was read, as all are if the size changes.
void resolve_recorded_size(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                           const DataEnd& end, const Settings& settings, Resolution& resolution) {
  const InodeSummary& summary = *resolution.summary;
  const auto describe_change = [&] {
    return fmt::format("size {} -> {}", summary.size, resolution.file.size);
  };
  const bool is_inline = (summary.flags & InodeSummary::kInlineData) != 0;
  // A client that moves inline data to object 0 tells the MDS afterwards.
  const bool is_converted = is_inline && end.offset > 0 && !settings.incomplete_journal_ranks.empty();
  const uint32_t truncate_sequence =
      choose_truncate_sequence(evidence, layout, end, summary.truncate_sequence);
  if (end.truncate_sequence > summary.truncate_sequence && (!is_inline || is_converted)) {
    resolution.file.size = end.offset;
    resolution.findings.push_back({Finding::kTruncateSequence, describe_change()});
    resolution.file.truncate_sequence = truncate_sequence;
  } else if (end.offset > summary.size) {
    resolution.file.size = end.offset;
    resolution.findings.push_back({Finding::kSizeGrown, describe_change()});
    // The truncation may have finished for only some objects. The MDS repeats it, and an object that has its
    // truncate_seq ignores that.
    if ((summary.flags & kTruncating) == 0) resolution.file.truncate_sequence = truncate_sequence;
  } else if (end.truncate_sequence > summary.truncate_sequence) {
    // The inline data is the last that is known, but the OSD would discard the writes after its conversion.
    resolution.findings.push_back(
        {Finding::kDataUncertain, "a later truncation may have removed its inline data"});
    resolution.findings.push_back({Finding::kTruncateSequence, "it keeps its inline data"});
    resolution.file.truncate_sequence = raise_truncate_sequence(end.truncate_sequence);
    resolution.file.sequence_change = SequenceChange::kKeepsInlineData;
  } else if (is_converted) {
    resolution.findings.push_back({Finding::kSizeGrown, "its inline data was moved to an object"});
    resolution.file.truncate_sequence = truncate_sequence;
  } else if (find_first_whiteout(evidence, layout) == uint64_t{0} && (summary.flags & kTruncating) == 0 &&
             evidence.whiteout_sequence.value_or(UINT32_MAX) > summary.truncate_sequence) {
    // A whiteout keeps the truncate_seq of the removed object. The OSD would discard each write with a lower
    // one.
    resolution.file.truncate_sequence = raise_truncate_sequence(summary.truncate_sequence);
    if (is_inline) resolution.file.sequence_change = SequenceChange::kKeepsInlineData;
  }
  if ((summary.flags & InodeSummary::kOpenForWriting) != 0)
    resolution.findings.push_back({Finding::kOpenForWriting});
  if ((summary.flags & kTruncating) != 0) {
    resolution.findings.push_back({Finding::kTruncateInterrupted});
  }
}

// Whether `object` has exactly the bytes that lie below `file_size`.
bool has_exact_size(const evidence::DataObject& object, const cephfs::FileLayout& layout,
                    uint64_t file_size) {
  const uint64_t size = object.stat->size;
  return cephfs::get_object_end_offset(layout, object.index, size) <= file_size &&
         (size >= layout.object_size ||
          cephfs::get_object_end_offset(layout, object.index, size + 1) > file_size);
}

// Looks for data in the file's last object set that lacks the new truncate_seq. The first write resizes such
// an object but keeps its data digest, so in any pool an append can make it unreadable unless its size is
// exact.
void propose_truncation(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                        Resolution& resolution) {
  FileState& file = resolution.file;
  if (file.truncate_sequence <= cephfs::Inode{}.truncate_seq ||
      file.sequence_change != SequenceChange::kPlain)
    return;
  const uint64_t set_bytes = uint64_t{layout.object_size} * layout.stripe_count;
  if (file.size % set_bytes == 0) return;
  for (const evidence::DataObject& object : evidence.data_objects) {
    if (!is_in_layout(object, layout) || object.index / layout.stripe_count != file.size / set_bytes ||
        !object.stat || object.stat->size == 0 || object.stat->truncate_sequence >= file.truncate_sequence)
      continue;
    file.sequence_change = SequenceChange::kSchedulesTruncation;
    if (has_exact_size(object, layout, file.size)) continue;
    resolution.findings.push_back({Finding::kTruncateScheduled});
    return;
  }
}

// To empty a stray that only snapshots use, the MDS zeroes the first object_size bytes of the file and
// removes the objects after object 0. In a striped layout, that leaves the later stripe units of object 0. If
// other objects remain, or object 0 ends within the zeroed bytes, the request was still in the purge queue,
// and the size must grow so that the MDS repeats it.
bool is_emptied_stray(const InodeEvidence& evidence, const cephfs::FileLayout& layout,
                      const Resolution& resolution) {
  return resolution.is_retained_stray() && resolution.summary->size == 0 && layout.stripe_count > 1 &&
         (resolution.summary->flags & (InodeSummary::kOpenForWriting | kTruncating)) == 0 &&
         absl::c_none_of(evidence.data_objects, [&](const evidence::DataObject& object) {
           return is_in_layout(object, layout) &&
                  (object.index > 0 ||
                   (object.stat->size > 0 &&
                    cephfs::get_object_end_offset(layout, 0, object.stat->size) <= layout.object_size));
         });
}

std::vector<int64_t> list_old_pools(const InodeEvidence& evidence, int64_t own_pool,
                                    const Settings& settings) {
  std::vector<int64_t> pools;
  for (const int64_t pool : settings.data_pools) {
    const auto is_in_pool = [&](const evidence::OwnBacktrace& backtrace) {
      return backtrace.object_pool == pool;
    };
    if (pool != own_pool &&
        (pool == settings.data_pools.front() || absl::c_any_of(evidence.backtraces, is_in_pool))) {
      pools.push_back(pool);
    }
  }
  absl::c_sort(pools);
  return pools;
}

// Returns an empty result unless the attributes are those of a regular file.
DataEnd find_regular_file_end(const InodeEvidence& evidence, const Settings& settings,
                              bool may_have_lost_updates) {
  const InodeSummary* summary = choose_attributes(evidence).summary;
  if (summary == nullptr || summary->file_type != DT_REG) return {};
  return DataEndFinder(evidence, choose_layout(evidence, summary, settings).layout, summary, settings,
                       may_have_lost_updates)
      .find_end();
}

std::vector<size_t> list_absent_stats(const InodeEvidence& evidence, const InodeSummary* summary,
                                      const Settings& settings) {
  const std::vector<evidence::DataObject>& objects = evidence.data_objects;
  if (summary == nullptr || summary->file_type == DT_REG) {
    const LayoutChoice choice = choose_layout(evidence, summary, settings);
    DataEnd end = find_data_end(evidence, choice.layout, summary, settings);
    const bool needs_all_stats =
        choice.needs_all_stats || end.needs_all_stats || (end.offset == 0 && end.needed_stats.empty());
    if (!needs_all_stats ||
        absl::c_all_of(objects, [](const evidence::DataObject& object) { return object.stat.has_value(); }))
      return std::move(end.needed_stats);
  }
  // has_file_data needs every size.
  std::vector<size_t> needed_stats;
  for (size_t position = 0; position < objects.size(); ++position) {
    if (!objects[position].stat) needed_stats.push_back(position);
  }
  return needed_stats;
}

void restrict_grown_file(Resolution& resolution) {
  resolution.file.is_root_only = true;
  resolution.findings.push_back(
      {Finding::kInodeReused, fmt::format("its data beyond size {} may be that of an earlier file with the "
                                          "same number, so it belongs to root",
                                          resolution.summary->size)});
}

}  // namespace

std::vector<size_t> list_needed_stats(InodeEvidence& evidence, const Settings& settings) {
  absl::c_sort(evidence.data_objects,
               [](const evidence::DataObject& left, const evidence::DataObject& right) {
                 return std::tie(left.pool, left.rados_namespace, left.index) <
                        std::tie(right.pool, right.rados_namespace, right.index);
               });
  const InodeSummary* summary = choose_attributes(evidence).summary;
  std::vector<size_t> needed_stats = list_absent_stats(evidence, summary, settings);
  if (summary == nullptr || !summary->open_file) return needed_stats;
  if (const auto position = find_unknown_writer(evidence.data_objects, *summary))
    needed_stats.push_back(*position);
  return needed_stats;
}

bool needs_journal_authority(const InodeEvidence& evidence, const Settings& settings) {
  if (evidence.has_complete_journal.has_value() || settings.incomplete_journal_ranks.empty()) return false;
  const InodeSummary* summary = choose_attributes(evidence).summary;
  return (summary != nullptr && summary->size == 0 &&
          choose_layout(evidence, summary, settings).follows_data) ||
         !find_regular_file_end(evidence, settings, false).foreign_objects.empty() ||
         find_regular_file_end(evidence, settings, true).may_be_foreign;
}

bool may_have_scrubbed_append(const InodeEvidence& evidence, const Settings& settings) {
  return evidence.write_ceiling && !may_have_lost_updates(evidence, settings) &&
         find_regular_file_end(evidence, settings, false).has_scrubbed_append;
}

bool needs_write_ceiling(const InodeEvidence& evidence, const Settings& settings) {
  if (evidence.write_ceiling) return false;
  const DataEnd end = find_regular_file_end(evidence, settings, may_have_lost_updates(evidence, settings));
  const auto has_own_mtime = [](const evidence::DataObject& object) {
    return can_hold_backtrace(object) && object.stat && evidence::has_own_mtime(object.stat->mtime_ns);
  };
  return !end.foreign_objects.empty() ||
         (end.offset > 0 && end.offset > choose_attributes(evidence).summary->size &&
          absl::c_any_of(evidence.data_objects, has_own_mtime));
}

// A client that sets the mtime raises time_warp_seq. Then only the ctime bounds its writes.
uint32_t get_write_ceiling(const cephfs::Inode& inode) {
  const bool is_explicit = inode.time_warp_seq != 0 || inode.btime == cephfs::Time{};
  return evidence::round_up_seconds(is_explicit ? inode.ctime : inode.mtime);
}

void attribute_mtime_to_backtrace(const cephfs::Inode& inode, InodeEvidence& evidence) {
  for (evidence::DataObject& object : evidence.data_objects) {
    const auto is_current = [&](const evidence::OwnBacktrace& backtrace) {
      return backtrace.object_pool == object.pool && backtrace.version == inode.version;
    };
    if (!can_hold_backtrace(object) || !object.stat) continue;
    const cephfs::Time mtime = evidence::make_time(object.stat->mtime_ns);
    // The mount writes a renamed file's backtrace just after it has set the ctime.
    const bool is_mount_rename = evidence::has_own_mtime(object.stat->mtime_ns) &&
                                 inode.mtime < inode.ctime &&
                                 mtime.seconds <= uint64_t{inode.ctime.seconds} + kMaxMountWriteDelaySeconds;
    if (is_mount_rename || (mtime <= inode.ctime && absl::c_any_of(evidence.backtraces, is_current)))
      object.stat->writer_id = 0;
  }
}

bool has_file_data(const InodeEvidence& evidence) {
  return absl::c_any_of(evidence.data_objects, [](const evidence::DataObject& object) {
    return object.stat && object.stat->size > 0;
  });
}

void report_unreferenced_data(const InodeEvidence& evidence, const cephfs::FileLayout* layout,
                              std::span<const size_t> foreign_objects, Resolution& resolution) {
  std::vector<std::string> descriptions;
  size_t object_count = 0;
  for (size_t position = 0; position < evidence.data_objects.size(); ++position) {
    const evidence::DataObject& object = evidence.data_objects[position];
    const bool is_foreign = absl::c_binary_search(foreign_objects, position, std::greater());
    if (!is_foreign && (!was_written(object) || (layout != nullptr && is_in_layout(object, *layout))))
      continue;
    object_count += evidence::count_indexes_below(evidence.list_indexes(object));
    if (object_count > kMaxListedObjectCount) continue;
    std::string& text = descriptions.emplace_back(fmt::format(
        "object {} in pool {}", cephfs::format_object_name(evidence.inode, object.index), object.pool));
    if (!object.rados_namespace.empty())
      text += fmt::format(", namespace '{}'", escape_name(object.rados_namespace));
    if (is_foreign) {
      text += fmt::format(", which ends at file offset {}",
                          cephfs::get_object_end_offset(*layout, object.index, object.stat->size));
    }
  }
  if (object_count > kMaxListedObjectCount)
    descriptions.push_back(fmt::format("{} more", object_count - kMaxListedObjectCount));
  if (object_count > 0)
    resolution.findings.push_back(
        {Finding::kDataUnreferenced, fmt::to_string(fmt::join(descriptions, "; "))});
}

void resolve_file_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  const InodeSummary* summary = resolution.summary ? &*resolution.summary : nullptr;
  const LayoutChoice choice = choose_layout(evidence, summary, settings);
  const cephfs::FileLayout& layout = choice.layout;
  if (choice.is_inferred) {
    resolution.findings.push_back(
        {Finding::kObjectSizeInferred, fmt::format("object_size {}", layout.object_size)});
  }
  FileState& file = resolution.file;
  file.layout = evidence::compact_layout(layout);
  file.old_pools = list_old_pools(evidence, layout.pool, settings);
  if (summary != nullptr) {
    file.size = summary->size;
    if (summary->file_type == DT_LNK) file.symlink_target = summary->symlink_target;
    if (const cephfs::FileLayout recorded = evidence::expand_layout(summary->layout); !(layout == recorded)) {
      // The data may be another tenant's, who would also read what the owner writes later. Or the MDS has
      // written the first pool's copy of the backtrace onto the object of an earlier inode.
      const bool is_other_tenant =
          !recorded.pool_namespace.empty() && recorded.pool_namespace != layout.pool_namespace;
      const bool has_backtrace_copy = absl::c_any_of(evidence.backtraces,
                                                     [&](const evidence::OwnBacktrace& backtrace) {
                                                       return backtrace.object_pool == layout.pool &&
                                                              backtrace.inode_pool == recorded.pool;
                                                     }) &&
                                      absl::c_linear_search(settings.data_pools, recorded.pool);
      file.is_root_only = choice.follows_data && (is_other_tenant || has_backtrace_copy);
      resolution.findings.push_back({Finding::kLayoutChanged, fmt::format("pool {}", layout.pool)});
      if (file.is_root_only) {
        resolution.findings.push_back(
            {Finding::kDataUncertain,
             fmt::format(
                 "its data is in another {}, and may be foreign, so it belongs to root instead of uid {}",
                 is_other_tenant ? "RADOS namespace" : "pool", summary->uid)});
      }
    }
  }

  const bool is_regular = resolution.file_type == DT_REG;
  const bool has_size = summary == nullptr || (is_regular && !is_emptied_stray(evidence, layout, resolution));
  const DataEnd end = has_size ? find_data_end(evidence, layout, summary, settings) : DataEnd{};
  report_unreferenced_data(evidence, is_regular ? &layout : nullptr, end.foreign_objects, resolution);
  if (!has_size) return;
  if (summary != nullptr && summary->open_file && !contradicts_size(summary, end)) {
    // An MDS that recovers the file copies it for its snapshots even if its mtime stays: see changes_data.
    if (settings.incomplete_journal_ranks.empty() && end.offset > 0)
      file.mtime_ns =
          std::min(summary->open_file->mtime_ns, find_newest_mtime(evidence.data_objects, layout));
    resolve_open_file_mtime(evidence, resolution);
  } else if (needs_object_mtimes(summary, end)) {
    file.mtime_ns = find_newest_mtime(evidence.data_objects, layout);
  }
  if (summary == nullptr) {
    file.size = file.symlink_target ? file.symlink_target->size() : end.offset;
    file.truncate_sequence = choose_truncate_sequence(evidence, layout, end, cephfs::Inode{}.truncate_seq);
  } else {
    resolve_recorded_size(evidence, layout, end, settings, resolution);
  }
  if (end.may_be_foreign && file.size > summary->size) restrict_grown_file(resolution);
  if (is_regular) propose_truncation(evidence, layout, resolution);
}

void restrict_growth_without_write(absl::FunctionRef<cephfs::Inode()> read_inode, Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  const FileState& file = resolution.file;
  const cephfs::Time mtime = evidence::make_time(file.mtime_ns);
  if (!summary || summary->file_type != DT_REG || file.size <= summary->size || file.is_root_only ||
      summary->open_file || summary->link_count <= 0 || (summary->flags & kTruncating) != 0 ||
      mtime.seconds == 0 || mtime.seconds > summary->ctime_ceiling)
    return;
  if (mtime <= read_inode().ctime) restrict_grown_file(resolution);
}

void schedule_truncation(Resolution& resolution, bool is_erasure_coded) {
  if (absl::c_any_of(resolution.findings,
                     [](const FindingNote& note) { return note.finding == Finding::kTruncateScheduled; }))
    return;
  if (is_erasure_coded) {
    resolution.findings.push_back({Finding::kTruncateScheduled});
  } else {
    resolution.file.sequence_change = SequenceChange::kPlain;
  }
}

}  // namespace nsrebuild::rules
