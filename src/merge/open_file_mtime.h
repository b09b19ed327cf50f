// The mtime of a file whose newest record has client_ranges, which can outlast its close.
//
// The MDS's file recovery takes the newest mtime of all objects. That of object 0 is often the time of its
// backtrace write, and a client may have set an earlier mtime since its writes. For a file that was closed,
// either would replace a correct mtime.
#pragma once

#include <optional>

#include "merge/inode_evidence.h"
#include "merge/resolution.h"

namespace nsrebuild::merge {

// Whether no client has set the times between two copies of an inode. The lower ctime of the two then bounds
// the time at which they were last set.
bool have_same_time_warp(const cephfs::Inode& left, const cephfs::Inode& right);

// Lowers OpenFileSummary::ctime_ns of `summary`, if it is of an open file, to `ctime`.
void lower_time_warp_ctime(cephfs::Time ctime, InodeSummary& summary);

// Does so for `newest` if `earlier` has the same time_warp_seq. `earlier_summary` is that of `earlier`.
void inherit_time_warp_ctime(const cephfs::Inode& earlier, const InodeSummary& earlier_summary,
                             JournalPrimary& newest);

inline bool has_explicit_mtime(const InodeSummary& summary) {
  return summary.open_file && summary.open_file->has_explicit_mtime;
}

// Returns the index in `objects` of the object whose writer_id resolve_open_file_mtime needs and lacks.
std::optional<size_t> find_unknown_writer(const std::vector<DataObject>& objects,
                                          const InodeSummary& summary);

// Sets file.mtime_ns to that of the newest write that `summary` does not record, and reports an object whose
// later mtime may be of one.
void resolve_open_file_mtime(const std::vector<DataObject>& objects, Resolution& resolution);

}  // namespace nsrebuild::merge
