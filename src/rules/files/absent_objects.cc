#include "rules/files/absent_objects.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "rules/files/file_layout.h"

namespace nsrebuild::rules {
namespace {

// Once a file has a finding, this many of its absent objects stand for the rest.
constexpr uint64_t kSampledObjectCount = 4096;
constexpr size_t kMaxListedIndexCount = 8;
constexpr std::string_view kNamespaceHoleDetail = "; in a RADOS namespace, that may be a hole";

// The absent objects that a recovery has reported. Its text is "missing" or "uncertain", then the indexes,
// then "+" if it also covers every higher index, then "unproven" if may_be_hole.
struct LossMarker {
  static constexpr size_t kMaxIndexCount = 256;
  bool is_first_object_lost = false;
  std::set<uint64_t> indexes;
  bool covers_higher_indexes = false;
  bool may_be_hole = false;  // Only its PG suggests that object 0 is lost.

  bool covers_index(uint64_t index) const {
    return indexes.contains(index) || (covers_higher_indexes && indexes.upper_bound(index) == indexes.end());
  }
  // `index` must exceed those of earlier calls.
  void add_index(uint64_t index) {
    covers_higher_indexes = indexes.size() == kMaxIndexCount;
    if (!covers_higher_indexes) indexes.insert(index);
  }
};

std::string format_loss_marker(const LossMarker& marker) {
  return fmt::format("{} {}{}{}", marker.is_first_object_lost ? "missing" : "uncertain",
                     fmt::join(marker.indexes, " "), marker.covers_higher_indexes ? " +" : "",
                     marker.may_be_hole ? " unproven" : "");
}

// A corrupt `text` without an index covers every object.
LossMarker parse_loss_marker(const std::string& text) {
  LossMarker marker;
  for (const auto token : absl::StrSplit(text, ' ')) {
    marker.is_first_object_lost |= token == "missing";
    marker.covers_higher_indexes |= token == "+";
    marker.may_be_hole |= token == "unproven";
    if (uint64_t index = 0; absl::SimpleAtoi(token, &index)) marker.indexes.insert(index);
  }
  marker.covers_higher_indexes |= marker.indexes.empty();
  return marker;
}

bool is_backtrace_object(const evidence::DataObject& object, int64_t pool) {
  return can_hold_backtrace(object) && object.pool == pool;
}

// Neither a client nor an MDS leaves such an object: a write gives it data, a truncation a truncate_seq, and
// the MDS a backtrace and a `layout` xattr.
bool is_recreated_object(const evidence::DataObject& object, const InodeEvidence& evidence) {
  return !was_written(object) && object.stat->truncate_sequence == 0 && !object.has_layout_xattr &&
         absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
           return backtrace.object_pool == object.pool;
         });
}

BacktraceObject classify_absent_backtrace_object(const InodeEvidence& evidence, int64_t pool,
                                                 const Settings& settings) {
  if (evidence.has_pending_backtrace) return BacktraceObject::kUnwritten;
  // The MDS writes the copy in the first data pool together with the backtrace in the file's own pool.
  const bool has_copy = absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
    return backtrace.inode_pool == pool;
  });
  if (has_copy) return BacktraceObject::kLost;
  if (evidence.stored_primaries.empty()) return BacktraceObject::kUnwritten;
  return settings.incomplete_journal_ranks.empty() ? BacktraceObject::kLost : BacktraceObject::kAbsent;
}

// Sets backtrace_object and is_first_object_recreated.
void classify_backtrace_object(const InodeEvidence& evidence, const Settings& settings,
                               IncompleteFile& file) {
  const cephfs::FileLayout layout = evidence::expand_layout(file.layout);
  const auto first = absl::c_find_if(evidence.data_objects, [&](const evidence::DataObject& object) {
    return is_backtrace_object(object, layout.pool);
  });
  const bool exists = first != evidence.data_objects.end();
  const bool holds_contents = exists && file.size > 0 && is_in_layout(*first, layout);
  file.is_first_object_recreated = holds_contents && is_recreated_object(*first, evidence);
  if (!exists || file.is_first_object_recreated) {
    file.backtrace_object = classify_absent_backtrace_object(evidence, layout.pool, settings);
  } else if (holds_contents && !file.has_loss_marker && settings.may_have_emptied_files &&
             absl::c_none_of(evidence.data_objects, was_written)) {
    file.backtrace_object = BacktraceObject::kEmptied;
  }
}

// Returns how many of the first `file_size` bytes of a file are in object `index`.
uint64_t count_object_bytes(const cephfs::FileLayout& layout, uint64_t index, uint64_t file_size) {
  const cephfs::ObjectPosition end = cephfs::map_file_offset(layout, file_size);
  if (index / layout.stripe_count < end.index / layout.stripe_count) return layout.object_size;
  if (index == end.index) return end.offset;
  return end.offset - end.offset % layout.stripe_unit + (index < end.index ? layout.stripe_unit : 0);
}

}  // namespace

std::optional<uint32_t> find_pool_gap(const PoolGaps& gaps, int64_t pool, uint32_t position) {
  const auto pool_gaps = gaps.find(pool);
  if (pool_gaps == gaps.end()) return std::nullopt;
  const auto next_gap = pool_gaps->second.upper_bound(position);
  if (next_gap == pool_gaps->second.begin() || position > std::prev(next_gap)->second) return std::nullopt;
  return std::prev(next_gap)->first;
}

uint64_t get_examined_index_limit(const evidence::IndexRanges& stored_indexes) {
  constexpr uint64_t kMaxExaminedAbsentCount = uint64_t{1} << 24;
  return evidence::count_indexes_below(stored_indexes) + kMaxExaminedAbsentCount;
}

bool IncompleteFile::may_lack_first_object() const {
  if (backtrace_object != BacktraceObject::kPresent) return true;
  return size > 0 && layout.custom && !layout.custom->pool_namespace.empty() &&
         !evidence::contains_index(object_indexes, 0);
}

std::optional<IncompleteFile> find_incomplete_file(const InodeEvidence& evidence,
                                                   const Resolution& resolution, const Settings& settings) {
  if (resolution.is_directory() || resolution.presence == Presence::kAbsent ||
      resolution.is_unlinked_everywhere || evidence.is_renumbered()) {
    return std::nullopt;
  }
  const cephfs::FileLayout layout = evidence::expand_layout(resolution.file.layout);
  const bool is_inline = resolution.summary && (resolution.summary->flags & InodeSummary::kInlineData) != 0;
  IncompleteFile file{
      .layout = resolution.file.layout,
      .size = resolution.file_type == DT_REG && !is_inline ? resolution.file.size : 0,
      .has_loss_marker = absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
        return backtrace.has_loss_marker && backtrace.object_pool == layout.pool;
      })};
  classify_backtrace_object(evidence, settings, file);
  if (file.backtrace_object == BacktraceObject::kLost && file.size == 0 && !resolution.summary)
    file.backtrace_object = BacktraceObject::kLostWithSize;
  const bool has_backtrace_object = file.backtrace_object == BacktraceObject::kPresent;
  const uint64_t object_count = file.size > 0 ? cephfs::get_object_count(layout, file.size) : 0;
  for (const evidence::DataObject& object : evidence.data_objects) {
    // In a RADOS namespace, a client's check of its permissions creates an empty object 0.
    const bool counts_as_absent =
        !was_written(object) && (can_hold_backtrace(object) ? file.has_loss_marker || !has_backtrace_object
                                                            : object.stat->truncate_sequence == 0);
    if (!is_in_layout(object, layout) || counts_as_absent) continue;
    for (const auto& [first, count] : evidence.list_indexes(object)) {
      if (first < object_count)
        evidence::append_indexes(file.object_indexes, first, std::min(count, object_count - first));
    }
  }
  file.purge_trace = find_purge_trace(evidence, resolution, file.size, settings);
  if (file.purge_trace != PurgeTrace::kNone) {
    if (resolution.location) file.links.push_back({resolution.location->parent, resolution.location->name});
    for (const RemoteLink& link : resolution.remote_links)
      file.links.push_back({link.claim.parent, link.claim.name});
  } else if (has_backtrace_object && evidence::count_indexes_below(file.object_indexes) == object_count) {
    return std::nullopt;
  }
  return file;
}

void exclude_lost_unlink(IncompleteFile& file) {
  if (file.purge_trace != PurgeTrace::kWhiteout) file.purge_trace = PurgeTrace::kNone;
  if (file.backtrace_object == BacktraceObject::kEmptied) file.backtrace_object = BacktraceObject::kPresent;
}

std::optional<FindingNote> classify_absent_objects(const IncompleteFile& file,
                                                   absl::FunctionRef<bool(uint64_t)> is_in_damaged_pg,
                                                   std::string_view stored_marker) {
  if (!file.may_have_finding()) return std::nullopt;
  if (file.backtrace_object == BacktraceObject::kLostWithSize)
    return FindingNote{Finding::kDataUncertain, "object 0 is lost, and so is the size"};
  if (file.size == 0)
    return FindingNote{Finding::kPossiblyDeleted, "it has no object, as after its deletion or replacement"};
  const cephfs::FileLayout layout = evidence::expand_layout(file.layout);
  const BacktraceObject first = file.backtrace_object;
  const uint64_t examined_count =
      std::min(cephfs::get_object_count(layout, file.size), get_examined_index_limit(file.object_indexes));
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  std::vector<uint64_t> listed_indexes;
  const LossMarker stored =
      file.has_loss_marker ? parse_loss_marker(std::string(stored_marker)) : LossMarker{};
  LossMarker marker;
  bool has_unmarked_object = false;
  uint64_t absent_count = 0;
  uint64_t index = 0;
  for (; index < examined_count && (absent_count < kSampledObjectCount || object_count == 0); ++index) {
    if (evidence::contains_index(file.object_indexes, index)) continue;
    ++absent_count;
    if (!stored.covers_index(index)) {
      if ((index > 0 || !file.may_lack_first_object()) && !is_in_damaged_pg(index)) continue;
      has_unmarked_object = true;
    }
    marker.add_index(index);
    byte_count += count_object_bytes(layout, index, file.size);
    if (++object_count <= kMaxListedIndexCount) listed_indexes.push_back(index);
  }
  if (object_count == 0) return std::nullopt;
  const uint64_t unexamined_count = examined_count - index -
                                    (evidence::count_indexes_below(file.object_indexes, examined_count) -
                                     evidence::count_indexes_below(file.object_indexes, index));
  if (unexamined_count > 0) {
    const uint64_t estimated_count = unexamined_count * object_count / absent_count;
    object_count += estimated_count;
    byte_count = std::min(file.size, byte_count + estimated_count * layout.object_size);
    marker.covers_higher_indexes = true;
  }
  std::string detail = fmt::format("{}{} bytes in object {}", unexamined_count > 0 ? "about " : "",
                                   byte_count, fmt::join(listed_indexes, ", "));
  if (object_count > listed_indexes.size())
    detail += fmt::format(" and {} more", object_count - listed_indexes.size());
  marker.may_be_hole = (first == BacktraceObject::kAbsent && is_in_damaged_pg(0)) ||
                       (stored.may_be_hole && marker.covers_index(0));
  if (marker.may_be_hole) detail += "; the PG of object 0 seems to have lost objects, but these may be holes";
  // The markers of earlier releases have both is_first_object_lost and may_be_hole.
  marker.is_first_object_lost =
      first == BacktraceObject::kLost ||
      (stored.is_first_object_lost && !stored.may_be_hole && marker.covers_index(0));
  // Later recoveries have the same evidence, so this needs no marker, whose write would fence the directory.
  if (first == BacktraceObject::kPresent && object_count == 1 && marker.covers_index(0) &&
      !stored.covers_index(0) && !is_in_damaged_pg(0)) {
    return FindingNote{Finding::kDataUncertain, detail.append(kNamespaceHoleDetail)};
  }
  std::string new_marker = has_unmarked_object ? format_loss_marker(marker) : "";
  // In a RADOS namespace, the data has an object 0 of its own, which a hole does not create.
  if (marker.is_first_object_lost && layout.pool_namespace.empty())
    return FindingNote{Finding::kDataMissing, std::move(detail), byte_count, std::move(new_marker)};
  return FindingNote{Finding::kDataUncertain, std::move(detail), 0, std::move(new_marker)};
}

bool is_leading_hole(const FindingNote& note) {
  return note.finding == Finding::kDataUncertain &&
         (note.loss_marker == format_loss_marker({.indexes = {0}}) ||
          note.detail.ends_with(kNamespaceHoleDetail));
}

std::string format_total_loss_marker(Finding finding) {
  return format_loss_marker({.is_first_object_lost = finding == Finding::kDataMissing,
                             .indexes = {0},
                             .covers_higher_indexes = true});
}

}  // namespace nsrebuild::rules
