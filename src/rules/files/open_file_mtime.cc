#include "rules/files/open_file_mtime.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "rules/files/file_layout.h"

namespace nsrebuild::rules {
namespace {

bool holds_file_data(const evidence::DataObject& object, const InodeSummary& summary) {
  return object.stat && object.stat->size > 0 &&
         is_in_layout(object, evidence::expand_layout(summary.layout));
}

// Without data, object 0 may be that of a client's permission check, so the MDS keeps the mtime too.
bool has_any_data(const std::vector<evidence::DataObject>& objects, const InodeSummary& summary) {
  return absl::c_any_of(objects,
                        [&](const evidence::DataObject& object) { return holds_file_data(object, summary); });
}

// Setting the times also sets the ctime, so only a write after the ctime is known to follow it. A punched
// hole can leave the object empty.
bool has_unrecorded_mtime(const evidence::DataObject& object, const InodeSummary& summary) {
  const evidence::OpenFileSummary& file = *summary.open_file;
  return object.stat && is_in_layout(object, evidence::expand_layout(summary.layout)) &&
         object.stat->mtime_ns > (file.has_explicit_mtime ? file.ctime_ns : file.mtime_ns);
}

// Object 0 also receives the MDS's backtraces. A client may have opened the file since its newest record, but
// one that writes after the failure is a repair tool unless that record lists it.
bool is_last_write_of_data(const evidence::DataObject& object, const evidence::OpenFileSummary& file) {
  if (!can_hold_backtrace(object)) return true;
  const uint64_t writer_id = object.stat->writer_id.value_or(0);
  return writer_id != 0 &&
         (!object.stat->is_written_after_failure || absl::c_linear_search(file.writer_ids, writer_id));
}

// A client's check of its pool permissions creates an absent object 0. A hole that it punches before the
// first backtrace write leaves the same empty object.
bool may_be_permission_check(const evidence::DataObject& object, const InodeEvidence& evidence) {
  return object.index == 0 && object.stat->size == 0 &&
         (!can_hold_backtrace(object) ||
          absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
            return backtrace.object_pool == object.pool;
          }));
}

uint32_t round_up_to_seconds(uint64_t time_ns) {
  return evidence::round_up_seconds(evidence::make_time(time_ns));
}

}  // namespace

std::optional<size_t> find_unknown_writer(const std::vector<evidence::DataObject>& objects,
                                          const InodeSummary& summary) {
  if (!has_any_data(objects, summary)) return std::nullopt;
  const auto found = absl::c_find_if(objects, [&](const evidence::DataObject& object) {
    return can_hold_backtrace(object) && has_unrecorded_mtime(object, summary) && !object.stat->writer_id;
  });
  return found == objects.end() ? std::nullopt : std::optional<size_t>(found - objects.begin());
}

void resolve_open_file_mtime(const InodeEvidence& evidence, Resolution& resolution) {
  const std::vector<evidence::DataObject>& objects = evidence.data_objects;
  const InodeSummary& summary = *resolution.summary;
  if (!has_any_data(objects, summary)) return;
  uint64_t& write_mtime_ns = resolution.file.mtime_ns;
  uint64_t newest_mtime_ns = 0;
  uint64_t certain_mtime_ns = summary.open_file->mtime_ns;
  for (const evidence::DataObject& object : objects) {
    if (holds_file_data(object, summary)) {
      const evidence::ObjectSpan* span = evidence.find_span(object);
      newest_mtime_ns =
          std::max(newest_mtime_ns, span != nullptr ? span->written_mtime_ns : object.stat->mtime_ns);
    }
    if (!has_unrecorded_mtime(object, summary) || !is_last_write_of_data(object, *summary.open_file))
      continue;
    write_mtime_ns = std::max(write_mtime_ns, object.stat->mtime_ns);
    if (!may_be_permission_check(object, evidence))
      certain_mtime_ns = std::max(certain_mtime_ns, object.stat->mtime_ns);
  }
  // A rename, link or chmod raises the ctime without recording the client's writes. So a write before the
  // ctime may still be later than the call that set the mtime.
  if (newest_mtime_ns > std::max(write_mtime_ns, certain_mtime_ns)) {
    resolution.findings.push_back(
        {Finding::kMtimeUncertain,
         fmt::format("its last write was no later than {}", round_up_to_seconds(newest_mtime_ns))});
  } else if (write_mtime_ns > certain_mtime_ns) {
    resolution.findings.push_back(
        {Finding::kMtimeUncertain,
         fmt::format("if only a read has created its empty object 0, its mtime was {}",
                     evidence::make_time(certain_mtime_ns).seconds)});
  }
}

}  // namespace nsrebuild::rules
