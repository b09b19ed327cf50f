#include "merge/absent_objects.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "merge/file_layout.h"

namespace nsrebuild::merge {
namespace {

// 64 TiB in the default layout. It bounds the time for a corrupt size.
constexpr uint64_t kMaxExaminedObjectCount = uint64_t{1} << 24;
constexpr size_t kMaxListedIndexCount = 8;

bool is_backtrace_object(const DataObject& object, int64_t pool) {
  return object.index == 0 && object.pool == pool && object.rados_namespace.empty();
}

BacktraceObject classify_backtrace_object(const InodeEvidence& evidence, int64_t pool,
                                          const Settings& settings) {
  const auto object = absl::c_find_if(evidence.data_objects, [&](const DataObject& candidate) {
    return is_backtrace_object(candidate, pool);
  });
  if (object != evidence.data_objects.end()) {
    const bool is_marked = absl::c_any_of(evidence.backtraces, std::mem_fn(&OwnBacktrace::has_loss_marker));
    return is_marked && !was_written(*object) ? BacktraceObject::kLost : BacktraceObject::kPresent;
  }
  if (evidence.has_pending_backtrace || evidence.stored_primaries.empty()) return BacktraceObject::kUnwritten;
  // The MDS writes the copy in the first data pool together with the backtrace in the file's own pool.
  const bool has_copy = absl::c_any_of(
      evidence.backtraces, [&](const OwnBacktrace& backtrace) { return backtrace.inode_pool == pool; });
  return has_copy || settings.incomplete_journal_ranks.empty() ? BacktraceObject::kLost
                                                               : BacktraceObject::kAbsent;
}

// Returns how many of the first `file_size` bytes of a file are in object `index`.
uint64_t count_object_bytes(const cephfs::FileLayout& layout, uint64_t index, uint64_t file_size) {
  const cephfs::ObjectPosition end = cephfs::map_file_offset(layout, file_size);
  if (index / layout.stripe_count < end.index / layout.stripe_count) return layout.object_size;
  if (index == end.index) return end.offset;
  return end.offset - end.offset % layout.stripe_unit + (index < end.index ? layout.stripe_unit : 0);
}

}  // namespace

std::optional<IncompleteFile> find_incomplete_file(const InodeEvidence& evidence,
                                                   const Resolution& resolution, const Settings& settings) {
  if (resolution.is_directory() || resolution.presence == Presence::kAbsent ||
      resolution.is_unlinked_everywhere || evidence.is_renumbered()) {
    return std::nullopt;
  }
  const cephfs::FileLayout layout = expand_layout(resolution.file.layout);
  const bool is_inline = resolution.summary && (resolution.summary->flags & InodeSummary::kInlineData) != 0;
  IncompleteFile file{.layout = resolution.file.layout,
                      .size = resolution.file_type == DT_REG && !is_inline ? resolution.file.size : 0,
                      .backtrace_object = classify_backtrace_object(evidence, layout.pool, settings)};
  const bool has_backtrace_object = file.backtrace_object == BacktraceObject::kPresent;
  const uint64_t object_count = file.size > 0 ? cephfs::get_object_count(layout, file.size) : 0;
  for (const DataObject& object : evidence.data_objects) {
    if (is_in_layout(object, layout) && object.index < object_count &&
        (has_backtrace_object || !is_backtrace_object(object, layout.pool))) {
      file.object_indexes.push_back(object.index);
    }
  }
  if (has_backtrace_object && file.object_indexes.size() == object_count) return std::nullopt;
  return file;
}

std::optional<FindingNote> classify_absent_objects(const IncompleteFile& file,
                                                   absl::FunctionRef<bool(uint64_t)> is_in_damaged_pg) {
  if (file.size == 0) return std::nullopt;
  const cephfs::FileLayout layout = expand_layout(file.layout);
  const BacktraceObject first = file.backtrace_object;
  const uint64_t examined_count =
      std::min(cephfs::get_object_count(layout, file.size), kMaxExaminedObjectCount);
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  std::vector<uint64_t> listed_indexes;
  for (uint64_t index = 0; index < examined_count; ++index) {
    if (absl::c_binary_search(file.object_indexes, index)) continue;
    if ((index > 0 || first == BacktraceObject::kPresent) && !is_in_damaged_pg(index)) continue;
    byte_count += count_object_bytes(layout, index, file.size);
    if (++object_count <= kMaxListedIndexCount) listed_indexes.push_back(index);
  }
  if (object_count == 0) return std::nullopt;
  std::string detail = fmt::format("{} bytes in object {}", byte_count, fmt::join(listed_indexes, ", "));
  if (object_count > kMaxListedIndexCount)
    detail += fmt::format(" and {} more", object_count - kMaxListedIndexCount);
  const bool is_lost =
      first == BacktraceObject::kLost || (first == BacktraceObject::kAbsent && is_in_damaged_pg(0));
  // In a RADOS namespace, the data has an object 0 of its own, which a hole does not create.
  if (is_lost && layout.pool_namespace.empty())
    return FindingNote{Finding::kDataMissing, std::move(detail), byte_count};
  return FindingNote{Finding::kDataUncertain, std::move(detail)};
}

}  // namespace nsrebuild::merge
