// The rules for a non-directory's layout, size and truncation state.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "base/dataset.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Sorts evidence.data_objects, and returns the indexes of those whose `stat` is missing or incomplete but
// needed. For a file that agrees with its attributes, those are only the last object set that holds data. The
// caller reads those objects, removes the ones that do not exist, and repeats until nothing is returned.
std::vector<size_t> list_needed_stats(InodeEvidence& evidence, const Settings& settings);

// Whether the size depends on evidence.has_complete_journal, which is absent. That says whether a complete
// journal has every change of the file, although other journals are incomplete. The conditions of
// needs_write_ceiling apply.
bool needs_journal_authority(const InodeEvidence& evidence, const Settings& settings);

// Whether object 0 has bytes beyond the size and a later mtime, and only a scrub hides whether a client has
// appended them. If a reset may have discarded that append, the caller sets evidence.has_complete_journal to
// false. The conditions of needs_write_ceiling apply.
bool may_have_scrubbed_append(const InodeEvidence& evidence, const Settings& settings);

// Whether the size depends on evidence.write_ceiling, which is absent. list_needed_stats must have returned
// nothing, and may return more once it is set.
bool needs_write_ceiling(const InodeEvidence& evidence, const Settings& settings);
// Returns an upper bound, in seconds, for the time of the last write that `inode` records.
uint32_t get_write_ceiling(const cephfs::Inode& inode);
// If the backtrace has the version of `inode`, and object 0's mtime is not after its ctime, no append has
// followed that backtrace. A repair may have written it, so this sets the object's writer to a daemon.
void attribute_mtime_to_backtrace(const cephfs::Inode& inode, InodeEvidence& evidence);

// Whether any data object is known to be nonempty.
bool has_file_data(const InodeEvidence& evidence);

// Names the written objects outside `layout`, which is null unless the inode is a regular file, and those at
// the descending positions `foreign_objects` of evidence.data_objects. Only `rados` can read their data.
void report_unreferenced_data(const InodeEvidence& evidence, const cephfs::FileLayout* layout,
                              std::span<const size_t> foreign_objects, Resolution& resolution);

// Sets `file` from `summary` and the evidence, for which list_needed_stats must return nothing.
void resolve_file_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

// Makes a closed file root's if it has grown although no object was written after its recorded ctime. The
// further bytes are then an earlier inode's, unless a client with a slow clock has appended them.
void restrict_growth_without_write(absl::FunctionRef<cephfs::Inode()> read_inode, Resolution& resolution);

// Key: the id of an erasure-coded data pool.
constexpr Dataset<NoPayload> kErasureCodedPoolsDataset{"erasure_coded_pools"};

// Confirms or cancels the SequenceChange::kSchedulesTruncation of resolve_file_state. An OSD combines a write
// that has a higher truncate_seq than its object with a truncation, which in an erasure-coded pool can zero
// the rest of the last stripe. There the MDS must send the truncation first: see recovery/truncations.h.
void schedule_truncation(Resolution& resolution, bool is_erasure_coded);

}  // namespace nsrebuild::rules
