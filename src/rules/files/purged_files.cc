#include "rules/files/purged_files.h"

#include <absl/algorithm/container.h>

#include "rules/files/file_layout.h"

namespace nsrebuild::rules {
namespace {

// The MDS stores a new file's dentry and creates its object 0 when it trims the journal.
bool may_be_unwritten(const InodeEvidence& evidence) {
  return evidence.has_pending_backtrace || evidence.stored_primaries.empty();
}

// A purge removes the backtrace too. One that exists is from an earlier recovery, which has placed the file.
bool has_only_whiteouts(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  const auto is_first_object = [&](const evidence::DataObject& object) {
    return object.index == 0 && object.pool == layout.pool &&
           (can_hold_backtrace(object) || is_in_layout(object, layout));
  };
  return absl::c_any_of(evidence.whiteouts, is_first_object) &&
         absl::c_none_of(evidence.data_objects, was_written) &&
         absl::c_none_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
           return backtrace.object_pool == layout.pool;
         });
}

// The MDS zeroes the first object_size bytes of the file, and removes the objects after object 0. In a
// striped layout, that leaves the later stripe units of object 0.
bool has_emptied_objects(const InodeEvidence& evidence, const cephfs::FileLayout& layout) {
  const auto is_later_object = [&](const evidence::DataObject& object) {
    return object.index > 0 && is_in_layout(object, layout);
  };
  if (layout.stripe_count > 1 && absl::c_any_of(evidence.whiteouts, is_later_object))
    return absl::c_none_of(evidence.data_objects, is_later_object);
  return absl::c_none_of(evidence.data_objects, was_written);
}

// A client that truncates a file and extends it again also leaves an empty object 0. The MDS empties only an
// inode with old_inodes, which it gets from a hard link or a realm, and purges any other.
bool is_explained_by_truncation(const InodeSummary& summary) {
  return summary.truncate_sequence > cephfs::Inode{}.truncate_seq && summary.link_count <= 1 &&
         !summary.versions;
}

}  // namespace

PurgeTrace find_purge_trace(const InodeEvidence& evidence, const Resolution& resolution, uint64_t data_size,
                            const Settings& settings) {
  if (!resolution.summary) return PurgeTrace::kNone;
  const cephfs::FileLayout layout = evidence::expand_layout(resolution.file.layout);
  if (has_only_whiteouts(evidence, layout)) return PurgeTrace::kWhiteout;
  if (settings.incomplete_journal_ranks.empty() || data_size == 0 ||
      absl::c_any_of(evidence.backtraces, std::mem_fn(&evidence::OwnBacktrace::has_loss_marker))) {
    return PurgeTrace::kNone;
  }
  if (evidence.data_objects.empty()) {
    // A peer's journal keeps the backtrace write pending, whatever the rename's leader has done since.
    const bool is_unwritten = may_be_unwritten(evidence) && !resolution.rename_stamp;
    return is_unwritten ? PurgeTrace::kNone : PurgeTrace::kNoObject;
  }
  const bool is_emptied = settings.may_have_emptied_files && has_emptied_objects(evidence, layout) &&
                          !is_explained_by_truncation(*resolution.summary);
  return is_emptied ? PurgeTrace::kEmptied : PurgeTrace::kNone;
}

std::optional<FindingNote> confirm_purge(PurgeTrace trace, bool has_clone, bool is_in_damaged_pg) {
  if (trace == PurgeTrace::kWhiteout)
    return FindingNote{Finding::kDeleted,
                       "only snapshots have its objects: it was purged, or a tool removed them"};
  // The MDS writes a backtrace without a snapshot context, so a file that was never written has no clone.
  if (trace == PurgeTrace::kEmptied && has_clone) {
    return FindingNote{Finding::kDeleted,
                       "only snapshots have its data: it was deleted, or a client punched a hole over it"};
  }
  if (trace == PurgeTrace::kNoObject && !is_in_damaged_pg) {
    return FindingNote{Finding::kDeleted,
                       "it has no object: it was purged, or was never written, or has lost its objects"};
  }
  return std::nullopt;
}

}  // namespace nsrebuild::rules
